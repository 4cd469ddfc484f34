#pragma once

#include <vector>

#include "cluster/cluster_map.h"
#include "runtime/rpc.h"

namespace dcfs {

// One executor's view of the cluster: a copy of the map that follows the manager within milliseconds, and calls to
// the leaders of Raft groups.
class ClusterClient {
 public:
  enum class MapSource {
    kManager,    // For a server's control executor, which then serves the map to others.
    kAnyServer,  // Starts with the first seed.
  };

  // `seeds` are control addresses of any servers.
  ClusterClient(RpcEndpoint& endpoint, std::vector<Address> seeds, MapSource map_source);
  ~ClusterClient();

  RpcEndpoint& get_endpoint();
  // Its epoch never decreases.
  const ClusterMap& get_map() const;
  // Returns false if `deadline` passes before the map reaches `epoch`.
  Task<bool> wait_for_epoch(uint64_t epoch, TimePoint deadline);

  // Calls the leader of `raft_group`. Finds it, and retries after kNotLeader, kUnreachable, kUnavailable and a
  // change of leader, so the request must be idempotent. Returns kTimeout with the last cause after `timeout`.
  template <typename Method>
  Task<Result<typename Method::Response>> call_leader(RaftGroupId raft_group, typename Method::Request request,
                                                      Duration timeout);
};

}  // namespace dcfs
