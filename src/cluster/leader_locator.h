#pragma once

#include <map>
#include <vector>

#include "cluster/route.h"
#include "runtime/rpc.h"

namespace dcfs {

// Tracks which server leads each Raft group. It asks the replicas directly, so it does not depend on the manager.
// If replicas follow a leader that does not answer, one of them relays the calls.
class LeaderLocator {
 public:
  LeaderLocator(RpcEndpoint& endpoint, const ClusterMap& map, std::vector<Address> seeds);

  // Returns the route to the presumed leader. Its destination is empty if none is known.
  Route get_leader(RaftGroupId raft_group);
  // Records that the destination of `route` answered as the leader.
  void record_response(RaftGroupId raft_group, const Route& route);
  // Looks for the leader in the background, unless it has answered within `silence`.
  void verify_leader(RaftGroupId raft_group, Duration silence);
  // Looks for the leader, until it is found, the search fails or `deadline` passes. Concurrent calls share a search.
  Task<> search_leader(RaftGroupId raft_group, TimePoint deadline);
  // Returns once the route to the leader differs from `route`. Returns false if `deadline` passed first.
  Task<bool> wait_for_change(RaftGroupId raft_group, Route route, TimePoint deadline);

 private:
  struct Group {
    Route leader;
    TimePoint next_direct_query_time;  // While the route has a relay.
    uint64_t leader_term = 0;
    TimePoint last_response_time;
    std::vector<Address> reported_members;  // Can be newer than the map.
    size_t next_seed_index = 0;
    bool is_searching = false;
    Condition changed;
  };

  void start_search(RaftGroupId raft_group, bool ask_leader_first);
  Task<> run_search(RaftGroupId raft_group, bool ask_leader_first);
  std::vector<Address> list_candidates(RaftGroupId raft_group);
  // Returns the route to the leader by the replica's account: `route` itself if it leads, or else one through it.
  Task<std::optional<Route>> query_replica(RaftGroupId raft_group, Route route);

  RpcEndpoint& endpoint_;
  const ClusterMap& map_;
  const std::vector<Address> seeds_;
  std::map<RaftGroupId, Group> groups_;
  TaskScope searches_;
};

}  // namespace dcfs
