#pragma once

#include "cluster/cluster_client.h"

namespace dcfs {

// Keeps a second rolling restart from stopping a failure domain that the first has returned to service. It holds the
// recovery lock of the servers with the lowest ids, which earlier releases have too, until it is destroyed.
class RollingRestartLock {
 public:
  explicit RollingRestartLock(ClusterClient& cluster) : cluster_(cluster) {}

  // Returns kAlreadyExists if another command still holds one of the locks after `timeout`. Requires a map.
  Task<Status> acquire(Duration timeout);

 private:
  // Returns false if another command holds one of them.
  Task<bool> try_lock_servers(size_t max_count);

  ClusterClient& cluster_;
  const uint64_t run_id_ = get_random()() | 1;
  TaskScope renewals_;
};

}  // namespace dcfs
