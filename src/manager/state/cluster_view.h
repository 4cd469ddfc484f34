#pragma once

#include "manager/state/group_monitor.h"
#include "manager/state/space_allocator.h"
#include "manager/state/topology.h"
#include "placement/group_table.h"

namespace dcfs::manager {

// What the leader's planners decide from.
struct ClusterView {
  const ManagerState& state;
  const Topology& topology;
  const GroupMonitor& monitor;
  SpaceAllocator& space;
  // Has each group's members as they will be once its task succeeds. A planner enters its choices at once, so that the
  // next choice in the same update sees them.
  placement::GroupTable& table;
};

}  // namespace dcfs::manager
