#pragma once

#include <map>
#include <optional>

#include "manager/cluster_view.h"

namespace dcfs::manager {

// Moves slots, by copy, from the drives with the most memberships to those with too few, such as added ones. It only
// starts the tasks; the rebuild planner runs them, and cancels them when a group has a greater need.
class Rebalancer {
 public:
  explicit Rebalancer(const ClusterView& view);

  // Call it when any drive record changes.
  void observe_topology();
  // Call it only while no rebuild runs.
  void plan_changes(StateUpdate& update);
  // True if the last check found nothing to move, and no drive has changed since.
  bool is_balanced() const { return is_balanced_; }

 private:
  void start_move(DriveId destination, double mean_fill, StateUpdate& update);
  bool start_move_from(DriveId source, DriveId destination, StateUpdate& update);

  ClusterView view_;
  TimePoint next_check_time_;
  bool is_balanced_ = false;
  bool is_active_ = false;
  std::map<GroupId, DriveId> moves_;  // The destination of each running move.
};

}  // namespace dcfs::manager
