#pragma once

#include <functional>
#include <set>
#include <vector>

#include "cluster/cluster_client.h"
#include "storage/drives/slot_usage_table.h"

namespace dcfs::storage {

// Reports the usage of a server's slots to the manager, at the pace that the manager sets. A slot that changes again
// before its turn is reported once, so the backlog is bounded by the number of slots. Damaged slots, and those of
// groups with an unreachable member, go first.
class SlotReporter {
 public:
  struct Drive {
    DriveId id = 0;
    uint64_t format_id = 0;
    SlotUsageTable* usage = nullptr;  // Valid until the caller suspends.
  };
  // Returns the server's working drives. The id is 0 for one that the map lacks.
  using DriveLister = std::function<std::vector<Drive>()>;

  SlotReporter(ClusterClient& cluster, ServerId server, DriveLister list_drives);

  // Looks for pending slots. A new `report_id` makes all of them pending.
  void observe_heartbeat(const proto::Heartbeat::Response& response);

 private:
  Task<> send_reports();
  Task<> follow_map();
  // Updates which slots are watched, and marks those of changed groups.
  void scan_map();
  void update_watch(const Drive& drive, SlotKey slot, const proto::GroupRecord& group) const;
  bool has_pending_slots(ReportPriority priority) const;
  bool has_expedited_work() const;
  Task<> send_report(bool is_expedited);
  void add_pending_slots(ReportPriority priority, proto::ReportSlots::Request& request) const;
  void restore_pending_slots(ReportPriority priority, const proto::ReportSlots::Request& request);

  ClusterClient& cluster_;
  const ServerId server_;
  const DriveLister list_drives_;
  uint64_t report_id_ = 0;
  uint64_t last_sequence_ = 0;
  uint64_t scanned_epoch_ = 0;
  std::set<DriveId> unreachable_drives_;
  bool is_confirmation_due_ = false;  // The manager awaits `is_complete` or `exact_epoch`, even without any slot.
  TimePoint next_expedited_time_ = TimePoint::min();
  TimePoint next_routine_time_ = TimePoint::min();
  TimePoint next_urgent_time_ = TimePoint::min();  // Unless a confirmation is due.
  Condition work_added_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
