#pragma once

#include <map>
#include <optional>
#include <set>

#include "manager/state/cluster_view.h"

namespace dcfs::manager {

// Moves slots, by copy, out of the racks in which a group has more members than layout.max_pieces_per_rack. Such groups
// result from setting the limit, from changing a server's rack, and from a rebuild that had no other destination. Like
// the rebalancer, it only starts the tasks.
class RackLimitEnforcer {
 public:
  struct Options {
    Duration retry_interval = 5s;  // After a sweep of the table that ends with no move running.
  };

  RackLimitEnforcer(const ClusterView& view, Options options) : view_(view), options_(options) {}

  // Call it only while no rebuild runs.
  void plan_changes(StateUpdate& update);
  bool is_active() const { return !moving_groups_.empty(); }
  // Returns the groups whose stripes must be rewritten: they are wider than the budget assumes, and their last move
  // found no drive with space.
  std::vector<GroupId> list_unplaceable_groups() const;

 private:
  struct IncomingSlots {
    size_t count = 0;
    uint64_t bytes = 0;
  };

  void count_incoming_slots();
  void count_incoming_slot(GroupId id, const proto::SlotAssignment& destination);
  void start_move(GroupId id, StateUpdate& update);
  std::vector<DriveId> sample_destinations(const proto::GroupRecord& group, uint32_t slot,
                                           std::span<const DriveId> other_members);
  std::optional<DriveId> choose_destination(std::vector<DriveId> sample, std::span<const DriveId> other_members);
  bool is_wider_than_budget(GroupId id) const;

  ClusterView view_;
  const Options options_;
  std::set<GroupId> moving_groups_;
  std::set<GroupId> unplaceable_groups_;
  uint32_t budget_width_ = 0;                        // Of new groups, if no drive were lost.
  std::map<DriveId, IncomingSlots> incoming_slots_;  // Of `moving_groups_`, by destination.
  GroupId sweep_cursor_ = 0;                         // Descends to 0 during a sweep.
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
