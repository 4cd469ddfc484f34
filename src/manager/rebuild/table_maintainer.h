#pragma once

#include "manager/state/group_coverage.h"

namespace dcfs::manager {

// Creates groups until the table has its target size and enough of them are writable, and closes those of an obsolete
// shape, those above the rack limit, those at the size cap and the surplus. The rebuild planner retires a closed group
// once it is empty.
class TableMaintainer {
 public:
  explicit TableMaintainer(const ClusterView& view) : view_(view) {}

  // The table grows only once `is_balanced`, so that added drives first take their share of the groups that hold data.
  // Groups are closed only if `is_usage_known`.
  void plan_changes(bool is_balanced, bool is_usage_known, StateUpdate& update);
  TimePoint get_next_deadline() const;
  // True while it builds the first table or extends it.
  bool is_filling() const { return is_filling_; }

 private:
  struct GroupCounts {
    uint32_t writable_width = 0;  // The best that the writable drives allow.
    uint64_t full_width_count = 0;
    uint64_t writable_count = 0;  // Of at least `writable_width`.
    uint64_t obsolete_count = 0;
  };

  GroupCounts count_groups() const;
  bool is_obsolete(GroupMonitor::Shape shape, uint32_t writable_width) const;
  int64_t get_max_slot_bytes() const;
  // Reopens up to `count` closed groups that would be writable at `width`, and returns how many.
  uint64_t reopen_groups(uint64_t count, uint32_t width, StateUpdate& update);
  void close_misplaced_groups(StateUpdate& update) const;
  void set_closed(GroupId id, bool is_closed, StateUpdate& update) const;
  void create_groups(uint64_t count, uint32_t width, StateUpdate& update);
  void create_group(uint32_t width, std::span<const DriveId> candidates, StateUpdate& update);
  void close_groups(const GroupCounts& group_counts, const GroupCoverage& coverage, StateUpdate& update);

  ClusterView view_;
  bool is_filling_ = false;
  GroupId sweep_cursor_ = 0;  // Descends to 0 during a sweep for groups to close.
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
