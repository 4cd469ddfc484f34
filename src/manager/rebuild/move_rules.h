#pragma once

#include "manager/state/cluster_view.h"

// The limits on tasks that copy slots between drives in service.
namespace dcfs::manager {

inline constexpr size_t kMaxMovesPerDrive = 16;

// Returns how many groups may move at one time.
size_t get_max_move_count(const ManagerState& state);
// True if the group has all of its members, and neither has nor needs another task.
bool is_group_movable(const ClusterView& view, GroupId id, const StateUpdate& update);

}  // namespace dcfs::manager
