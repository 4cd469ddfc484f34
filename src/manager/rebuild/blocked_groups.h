#pragma once

#include <set>
#include <span>

#include "manager/state/cluster_view.h"
#include "proto/compaction.pb.h"

namespace dcfs::manager {

// Returns those of `groups`, which have a slot without a destination, whose stripes the shards should rewrite now, and
// the groups that wait for a member with stripes that have no spare piece, and `unplaceable_groups`, which no move
// brings within the rack limit.
proto::ListBlockedGroups::Response select_blocked_groups(const ClusterView& view, const std::set<GroupId>& groups,
                                                         std::span<const GroupId> unplaceable_groups);

// True if pieces must be rebuilt or drained while a drive is full, so that they may lack a destination.
bool may_lack_rebuild_space(const ClusterView& view);

}  // namespace dcfs::manager
