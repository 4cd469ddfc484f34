#pragma once

#include "cluster/cluster_client.h"
#include "manager/replica_monitor.h"

namespace dcfs::manager {

// Decides which replica of a Raft group leads. `status` is from its leader, and has been published in the map.
class LeaderSpreader {
 public:
  LeaderSpreader(ClusterClient& cluster, const ClusterMap& map, const ReplicaMonitor& monitor)
      : cluster_(cluster), map_(map), monitor_(monitor) {}

  // Moves the leadership off a server that is not in service, and returns true if it has done so.
  Task<bool> evict_leader(RaftGroupId raft_group, const RaftStatus& status);
  // Moves the leadership off a server that leads another group, if some replica's server leads none.
  Task<> spread_leader(RaftGroupId raft_group, const RaftStatus& status);

 private:
  Task<Status> transfer_leadership(RaftGroupId raft_group, ReplicaId successor);

  ClusterClient& cluster_;
  const ClusterMap& map_;
  const ReplicaMonitor& monitor_;
};

}  // namespace dcfs::manager
