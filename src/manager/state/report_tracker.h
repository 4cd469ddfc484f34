#pragma once

#include <map>
#include <set>

#include "manager/state/manager_state.h"

namespace dcfs::manager {

// Knows how far each server's slot reports have come, and paces them, so that their cost to the leader has a bound that
// does not depend on the traffic or on the size of the cluster.
class ReportTracker {
 public:
  // Slots plus stripe classes per second, for all servers together. Most slots have one class.
  static constexpr int64_t kRoutineEntryRate = 20'000;
  static constexpr int64_t kExpeditedEntryRate = 300'000;

  explicit ReportTracker(const ManagerState& state);

  void observe_change(const proto::StateChange& change);
  // Gives the server's current incarnation a report id, and returns true, unless it has one.
  bool start_reports(ServerId server);
  uint64_t get_report_id(ServerId server) const { return servers_.at(server).report_id; }
  // Refuses an outdated report, or charges it to its budget. The caller then takes in its slots.
  Result<proto::ReportSlots::Response> admit_report(const proto::ReportSlots::Request& report);

  // True once every UP server has reported each of its slots to this leader.
  bool are_reports_complete() const;
  // True if every UP server has brought its slots in the groups with an unreachable member up to date.
  bool are_losses_reported() const;
  // True if some server has more changes than its share of the budget covers.
  bool has_backlog() const;

 private:
  struct Progress {
    uint64_t incarnation = 0;
    uint64_t report_id = 0;
    uint64_t sequence = 0;
    uint64_t exact_epoch = 0;
    bool is_complete = false;
    bool has_backlog = false;
  };

  void observe_drive(const proto::DriveRecord& drive);
  // A server that has not reported in its current incarnation has the default progress.
  bool holds_for_up_servers(const std::function<bool(const Progress&)>& predicate) const;

  const ManagerState& state_;
  std::map<ServerId, Progress> servers_;
  std::set<DriveId> unreachable_drives_;
  uint64_t loss_epoch_ = 0;  // When a drive last became unreachable.
  // Until when the reports so far use each budget.
  TimePoint routine_budget_time_ = TimePoint::min();
  TimePoint expedited_budget_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
