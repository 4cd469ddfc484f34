#pragma once

#include <set>

#include "manager/state/cluster_view.h"

namespace dcfs::manager {

// A server can be slow, or cut off from one client, without the manager knowing. That client then needs a writable
// group that has space for a stripe in consecutive slots on other servers. A wide group always has. In a small cluster,
// rebuilds can leave all groups on the same few servers.
struct GroupCoverage {
  // Unless empty, a new group on these drives is needed.
  std::vector<DriveId> missing_group_drives;
  // These groups must stay open.
  std::set<GroupId> needed_groups;
};

// Considers every set of as many failure domains as a group of `width` can avoid, up to the parity count.
GroupCoverage check_group_coverage(const ClusterView& view, uint32_t width);

}  // namespace dcfs::manager
