#include "manager/state/loss_tolerance.h"

#include <algorithm>

#include "cluster/map/racks.h"

namespace dcfs::manager {
namespace {

// A server that names no rack may be in any of them.
bool are_placement_racks_known(const ClusterMap& map) {
  bool has_placement_rack = false;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.mode() == proto::REMOVED) continue;
    if (!server.has_placement_rack() && !server.has_rack()) return false;
    has_placement_rack |= server.has_placement_rack();
  }
  return has_placement_rack;
}

int get_max_voters_per_rack(const ClusterMap& map, const proto::RaftGroupRecord& raft_group) {
  std::map<uint64_t, int> voter_counts;
  int max_count = 0;
  for (const proto::RaftMember& member : raft_group.members()) {
    const proto::ServerRecord* server = map.get_servers().find(member.server_id());
    if (server != nullptr && !member.is_learner()) max_count = std::max(max_count, ++voter_counts[get_rack(*server)]);
  }
  return max_count;
}

}  // namespace

uint64_t count_misplaced_groups(const GroupMonitor::Totals& totals, const ClusterSettings& settings) {
  if (settings.max_pieces_per_rack == 0) return 0;
  uint64_t misplaced_count = 0;
  for (const auto& [shape, counts] : totals.shapes) {
    for (const auto& [member_count, group_count] : counts.group_counts_by_members_per_rack)
      misplaced_count += member_count > settings.max_pieces_per_rack ? group_count : 0;
  }
  return misplaced_count;
}

bool has_correctable_stripes(const std::map<GroupMonitor::Shape, GroupMonitor::ShapeCounts>& shapes,
                             const Topology& topology) {
  return std::ranges::any_of(shapes, [&](const auto& entry) {
    const auto& [shape, counts] = entry;
    return counts.misplaced_stripe_count > 0 &&
           (shape.width <= topology.max_placeable_width || shape.width > topology.max_group_width);
  });
}

proto::GetClusterStatus::LossTolerance compute_loss_tolerance(const ClusterMap& map,
                                                              const GroupMonitor::Totals& totals) {
  const ClusterSettings& settings = map.get_settings();
  proto::GetClusterStatus::LossTolerance tolerance;
  tolerance.set_max_pieces_per_rack(settings.max_pieces_per_rack);
  tolerance.set_misplaced_group_count(count_misplaced_groups(totals, settings));
  tolerance.set_domain_count(settings.parity_piece_count);
  const auto parity_count = static_cast<int>(settings.parity_piece_count);
  int spare_count = parity_count;  // The fewest spare pieces or voters that the loss of a rack leaves.
  for (const auto& [shape, counts] : totals.shapes) {
    for (const auto& [member_count, group_count] : counts.group_counts_by_members_per_rack) {
      if (group_count == 0) continue;
      tolerance.set_domain_count(std::min(tolerance.domain_count(), shape.parity_count));
      spare_count = std::min(spare_count, static_cast<int>(shape.parity_count) - member_count);
    }
  }
  for (const auto& [id, raft_group] : map.get_raft_groups().get_records()) {
    const int voter_count = get_max_voters_per_rack(map, raft_group);
    spare_count = std::min(spare_count, parity_count - voter_count);
    if (settings.max_pieces_per_rack > 0 && std::cmp_greater(voter_count, settings.max_pieces_per_rack))
      tolerance.set_misplaced_raft_group_count(tolerance.misplaced_raft_group_count() + 1);
  }
  if (spare_count >= 0 && are_placement_racks_known(map)) tolerance.set_server_count_with_rack(spare_count);
  return tolerance;
}

}  // namespace dcfs::manager
