#pragma once

#include <set>

#include "manager/cluster_view.h"
#include "proto/compaction.pb.h"

namespace dcfs::manager {

// Returns those of `groups`, which have a slot without a destination, whose stripes the shards should rewrite now.
proto::ListBlockedGroups::Response select_blocked_groups(const ClusterView& view, const std::set<GroupId>& groups);

}  // namespace dcfs::manager
