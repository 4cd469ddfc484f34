#pragma once

#include <map>
#include <optional>
#include <set>

#include "manager/state/cluster_view.h"

namespace dcfs::manager {

// Moves slots, by copy, from the drives that hold more than their share of the bytes to those that hold less, such as
// added ones. It only starts the tasks; the rebuild planner runs them, and cancels them when a group has a greater
// need.
class Rebalancer {
 public:
  explicit Rebalancer(const ClusterView& view);

  // Call it when any drive record changes.
  void observe_topology();
  // Call it only while no rebuild runs.
  void plan_changes(bool has_report_backlog, StateUpdate& update);
  // True if the last check found nothing to move, and no drive has changed since.
  bool is_balanced() const { return is_balanced_; }
  bool is_active() const { return is_active_; }
  // False once it has found no move that relieves the present SpaceAllocator::is_fill_uneven().
  bool may_even_out_fill() const;

 private:
  // Adds a batch of groups to `sizes_`, and returns true once it has all of them.
  bool measure_groups();
  // Returns by how much the member's slot exceeds the mean of the group's slots, or 0 unless `measures_each_slot_`.
  int64_t get_excess_bytes(GroupId id, DriveId member) const;
  double get_fill(DriveId drive) const;
  double compute_mean_fill(const std::vector<DriveId>& destinations) const;
  std::vector<DriveId> list_drives_above(double fill) const;
  void start_moves(std::vector<DriveId> destinations, double mean_fill, StateUpdate& update);
  bool start_move(std::span<const DriveId> sources, DriveId destination, double min_source_fill, StateUpdate& update);
  bool start_move_from(DriveId source, DriveId destination, StateUpdate& update);

  ClusterView view_;
  // The table with each group weighted by its size when the current check began. It is empty between checks.
  placement::GroupTable sizes_;
  // Clients that avoid some servers leave their slots empty. That is measured only while it limits the credit.
  bool measures_each_slot_ = false;
  std::vector<int64_t> excess_bytes_;  // By drive id, over its slots in `sizes_`.
  GroupId measured_count_ = 0;
  TimePoint next_check_time_;
  bool is_balanced_ = false;
  DriveId last_drive_count_;
  double last_total_fill_ = 0;
  bool is_active_ = false;
  bool was_fill_uneven_ = false;
  bool is_part_of_rebuild_ = false;             // The moves may then use the rebuild reserve.
  bool awaits_space_ = false;                   // The last check skipped a move whose destination lacked space.
  std::map<GroupId, DriveId> moves_;            // The destination of each running move.
  std::map<DriveId, uint64_t> incoming_bytes_;  // Of those moves, by destination.
  std::set<GroupId> pinned_groups_;             // They must stay writable: see GroupCoverage.
};

}  // namespace dcfs::manager
