#pragma once

#include <optional>
#include <set>

#include "manager/audit/pinned_stripe_tracker.h"
#include "manager/audit/recount_tracker.h"
#include "manager/membership/membership.h"
#include "manager/rebuild/blocked_groups.h"
#include "manager/rebuild/rack_limit_enforcer.h"
#include "manager/rebuild/rebalancer.h"
#include "manager/rebuild/rebuild_planner.h"
#include "manager/rebuild/table_maintainer.h"
#include "manager/state/report_tracker.h"

namespace dcfs::manager {

// All the decisions of one leader, without I/O. Its owner feeds it heartbeats and task results, and in a loop asks for
// an update and commits it.
class Controller {
 public:
  // Listens to `state` until it is destroyed.
  Controller(ManagerState& state, TaskSink& sink);
  ~Controller();

  // The first half of a heartbeat. If it returns true, the next plan_membership() must be applied before the second.
  Result<bool> admit_heartbeat(const proto::Heartbeat::Request& heartbeat);
  // The second half, which takes in the usage.
  Result<proto::Heartbeat::Response> answer_heartbeat(const proto::Heartbeat::Request& heartbeat);
  Result<proto::ReportSlots::Response> observe_slots(const proto::ReportSlots::Request& report);
  // Fails a task that could not be sent to its worker, unless the worker is already running it.
  void observe_dispatch_failure(proto::GroupTaskResult result);
  void observe_result(proto::GroupTaskResult result) { planner_.observe_result(std::move(result)); }
  // For the status only.
  void observe_slow_drive(DriveId drive);
  void observe_audit(const GroupAudit& audit);
  void observe_missing_stripes(GroupId group, int64_t missing_count);
  PinnedStripeAudits list_pinned_stripe_audits() const {
    return pinned_stripes_.list_audits(rack_enforcer_.list_unplaceable_groups());
  }
  void observe_pinned_stripes(PinnedStripeAudits audits) { pinned_stripes_.replace_results(std::move(audits)); }
  void end_survey(DriveId drive) { membership_.end_survey(drive); }
  // Refuses `request`, or leaves it to the next plan_membership(), which must be applied before the next request.
  Status request_mode(const proto::SetServiceMode::Request& request, bool is_metadata_redundant);
  // Refuses a change of the code or of the rack limit with which the stored data does not fit.
  Status check_code(const ClusterSettings& settings);

  // Each update must be applied before either function is called again.
  void plan_membership(StateUpdate& update) { membership_.plan_changes(update); }
  void plan_groups(StateUpdate& update);
  // Returns when the two are due even if nothing else happens.
  TimePoint get_next_deadline() const;

  // Assesses a batch of changed groups, and returns true if describe_cluster() now reflects the replicated state.
  bool assess_groups();
  // Describes everything but the metadata.
  proto::GetClusterStatus::Response describe_cluster();
  // True if the counts of the stripes that lack pieces rest on current reports, and on an audit where they need one.
  bool are_counts_exact() const;
  bool has_group_table() const { return state_.get_group_count() > 0 && !maintainer_.is_filling(); }

  proto::ListBlockedGroups::Response list_blocked_groups();

  const Topology& get_topology() const { return topology_; }
  const GroupMonitor& get_monitor() const { return monitor_; }
  const ReportTracker& get_reports() const { return reports_; }
  const Membership& get_membership() const { return membership_; }
  FailureDetector& get_detector() { return membership_.get_detector(); }
  // As SpaceLedger::check_blocked_request(). `reclaimable` is that of the shards.
  Status check_blocked_write(const proto::AcquireSpaceCredit::Request& request, const ReclaimableSpace& reclaimable);
  SpaceAllocator& get_space() { return space_; }

 private:
  struct StripeCheck {
    uint64_t epoch = 0;
    uint64_t missing_count = 0;
  };

  ClusterView get_view() { return {state_, topology_, monitor_, space_, table_}; }
  void observe_change(const proto::StateChange& change);
  Status check_reports();
  bool accepts_writes() const;
  bool is_moving_slots() const { return rebalancer_.is_active() || rack_enforcer_.is_active(); }
  bool is_drive_slow(DriveId drive) const;
  bool holds_unavailable_stripes(const ManagerState::Server& server) const;
  RebuildPlanner::UsageState get_usage_state();
  void store_stripe_checks(StateUpdate& update);
  bool can_spare_failed_drive(GroupId group) const;
  // Sets the health, and the counts of the stripes that are unavailable, or pinned above the rack limit.
  void describe_stripe_health(proto::GetClusterStatus::Response& status) const;
  void describe_rebuild_progress(proto::GetClusterStatus::Response& status);
  proto::GetClusterStatus::Server describe_server(const ManagerState::Server& server) const;

  ManagerState& state_;
  Topology topology_;
  placement::GroupTable table_;
  GroupMonitor monitor_;
  SpaceAllocator space_;
  Membership membership_;
  RebuildPlanner planner_;
  TableMaintainer maintainer_;
  Rebalancer rebalancer_;
  RackLimitEnforcer rack_enforcer_{get_view(), {}};
  ReportTracker reports_;
  RecountTracker recounts_{get_view()};
  PinnedStripeTracker pinned_stripes_{get_view()};
  std::optional<TimePoint> report_wait_time_;  // Since when some loss has not been fully reported.
  std::map<DriveId, TimePoint> slow_report_times_;
  uint64_t peak_lost_bytes_ = 0;             // Since none were lost.
  uint64_t peak_degraded_stripe_count_ = 0;  // Likewise.
  uint64_t degraded_stripe_count_ = 0;
  // Since that last rose. A task leaves the heartbeats before its slots are swapped, which must not undo progress.
  uint64_t min_remaining_stripe_count_ = 0;
  std::set<GroupId> cleared_groups_;              // An audit has just found no stripes in their hidden slots.
  std::map<GroupId, StripeCheck> stripe_checks_;  // Those whose results are not stored yet.
};

}  // namespace dcfs::manager
