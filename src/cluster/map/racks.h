#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "placement/rack_set.h"

// Racks that are not failure domains: see docs/operator/racks.md.
namespace dcfs {

namespace features {
// Servers have a `placement_rack`, and layout.max_pieces_per_rack and rebuild.rack_grace_period exist.
inline constexpr Feature kPlacementRacks{4};
}  // namespace features

// Returns a number that is equal for exactly the servers of one rack. A server that names none is a rack of its own.
uint64_t get_rack(const proto::ServerRecord& server);

// Returns the largest number of members that `group` has in one rack. `get_server` maps a drive id to its server.
uint32_t get_max_members_per_rack(const proto::GroupRecord& group, const auto& get_server) {
  if (std::ranges::none_of(group.drive_ids(), &proto::ServerRecord::has_placement_rack, get_server)) return 1;
  std::vector<uint64_t> racks;
  racks.reserve(group.drive_ids_size());
  uint32_t max_count = 0;
  for (const DriveId drive : group.drive_ids()) {
    racks.push_back(get_rack(get_server(drive)));
    max_count = std::max<uint32_t>(max_count, std::ranges::count(racks, racks.back()));
  }
  return max_count;
}

// Returns how many failure domains the loss of `servers` counts as: the most pieces that one stripe may have on them.
uint32_t count_failure_domains(const ClusterMap& map, std::span<const ServerId> servers);

// Returns the racks, without capacities, of the `servers` that are neither draining nor removed.
placement::RackSet collect_racks(const ClusterSettings& settings,
                                 const std::map<ServerId, proto::ServerRecord>& servers);

// Returns the width above which stripes are rewritten to obey the rack limit. Servers that are out count until they are
// removed, so that no fault starts a rewrite of all data into larger stripes.
uint32_t get_max_stripe_width(const ClusterMap& map);

// Returns the width that new groups would have if no drive were OUT. The loss of part of a large rack can make a wider
// one hold more, and must not start a rewrite of all data into that.
uint32_t get_group_width_before_losses(const ClusterMap& map);

// Returns an error if the feature level, the code or the racks of `servers` do not permit the rack settings.
Status check_rack_settings(const ClusterSettings& settings, const std::map<ServerId, proto::ServerRecord>& servers);

// Returns an error if a change from `old_width` to `new_width`, which are results of RackSet::get_max_width(), leaves
// the racks unable to take the replicas of a Raft group.
Status check_remaining_racks(const ClusterSettings& settings, uint32_t old_width, uint32_t new_width);

}  // namespace dcfs
