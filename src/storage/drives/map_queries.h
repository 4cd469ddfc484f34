#pragma once

#include <functional>

#include "cluster/cluster_client.h"
#include "drive/piece_store.h"

namespace dcfs::storage {

// How long a request waits for this server's map to catch up with the caller's.
inline constexpr Duration kMapLagTimeout = 2s;
// Background requests may queue behind client traffic for a long time. The map detects a dead server much sooner.
inline constexpr Duration kBackgroundTimeout = 60s;

// One slot of a group on one drive.
struct DriveSlot {
  DriveId drive = 0;
  SlotKey slot;
  auto operator<=>(const DriveSlot&) const = default;
};

bool is_member(const ClusterMap& map, const DriveSlot& location);
bool is_task_destination(const ClusterMap& map, const DriveSlot& location);
// True if the drive is the slot's member, a former member or a task's destination, and so has to keep its pieces.
bool is_assigned(const ClusterMap& map, const DriveSlot& location);
// Returns all the locations in `group` for which is_assigned() holds.
std::vector<DriveSlot> list_assignments(const ClusterMap& map, GroupId group);
// Returns 0 for an unknown group.
uint64_t get_group_version(const ClusterMap& map, GroupId group);

// Tests `predicate` after each change of the map. Returns false if `deadline` passes before it holds.
Task<bool> wait_for_map(ClusterClient& cluster, TimePoint deadline, std::function<bool()> predicate);

}  // namespace dcfs::storage
