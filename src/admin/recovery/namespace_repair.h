#pragma once

#include "cluster/cluster_client.h"

namespace dcfs::recovery {

// Receives one line for the operator.
using Reporter = std::function<void(const std::string&)>;

// Makes the shards that a recovery has rolled back agree with the others, which keep serving, and then lets them open
// sessions. It deletes no data: an inode without a name goes to /lost+found. Returns false if no shard awaited it.
Task<Result<bool>> repair_namespace(ClusterClient& cluster, Reporter report);

}  // namespace dcfs::recovery
