#pragma once

#include "manager/state/group_monitor.h"
#include "manager/state/topology.h"

namespace dcfs::manager {

// Returns the number of groups that have more members in one rack than layout.max_pieces_per_rack.
uint64_t count_misplaced_groups(const GroupMonitor::Totals& totals, const ClusterSettings& settings);

// True if stripes exceed that limit, and wait for a move or a rewrite. Those that only racks which are OUT could take
// do not count.
bool has_correctable_stripes(const std::map<GroupMonitor::Shape, GroupMonitor::ShapeCounts>& shapes,
                             const Topology& topology);

// Derives the result from the present members of all groups, not from what the settings aim at.
proto::GetClusterStatus::LossTolerance compute_loss_tolerance(const ClusterMap& map,
                                                              const GroupMonitor::Totals& totals);

}  // namespace dcfs::manager
