#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_client.h"

namespace dcfs {

// Has every server that is up read all files of its Raft replicas. Returns a description of each failure.
Task<std::vector<std::string>> check_replica_stores(ClusterClient& cluster);

}  // namespace dcfs
