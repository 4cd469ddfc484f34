#pragma once

#include "cluster/cluster_client.h"
#include "manager/replicas/replica_monitor.h"

namespace dcfs::manager {

// Decides which replica of a Raft group leads. `status` is from its leader, and has been published in the map.
class LeaderSpreader {
 public:
  LeaderSpreader(ClusterClient& cluster, const ClusterMap& map, const ReplicaMonitor& monitor)
      : cluster_(cluster), map_(map), monitor_(monitor) {}

  // Moves the leadership off a server that is not in service, and returns true if it has done so.
  Task<bool> evict_leader(RaftGroupId raft_group, const RaftStatus& status);
  // Moves the leadership off a server that cannot reach a failed learner, to one that can. Returns true if it has done
  // so.
  Task<bool> evict_cut_off_leader(RaftGroupId raft_group, const RaftStatus& status);
  // Moves the leadership off a server that leads another group, if some replica's server leads none and reaches all
  // members.
  Task<> spread_leader(RaftGroupId raft_group, const RaftStatus& status);

 private:
  // Returns the voters in service that have caught up.
  std::vector<proto::RaftMember> list_successors(RaftGroupId raft_group, const RaftStatus& status) const;
  Task<bool> can_reach(Address source, Address destination);
  Task<bool> can_reach_all_members(Address source, const RaftStatus& status);
  Task<Status> transfer_leadership(RaftGroupId raft_group, ReplicaId successor);

  ClusterClient& cluster_;
  const ClusterMap& map_;
  const ReplicaMonitor& monitor_;
};

}  // namespace dcfs::manager
