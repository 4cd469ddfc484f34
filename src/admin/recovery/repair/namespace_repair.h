#pragma once

#include "cluster/cluster_client.h"

namespace dcfs::recovery {

// Receives one line for the operator.
using Reporter = std::function<void(const std::string&)>;

// Makes the shards that a recovery has rolled back agree with the others, which keep serving, and then lets them open
// sessions. It deletes no data: an inode without a name goes to /lost+found, and every trash entry gets its whole
// retention again. Returns false if no shard awaited it.
Task<Result<bool>> repair_namespace(ClusterClient& cluster, Reporter report);
// For fsck: makes the same repairs of names, so that every inode with a link is reachable. Fails during a recovery.
Task<Status> check_namespace(ClusterClient& cluster, Reporter report);

}  // namespace dcfs::recovery
