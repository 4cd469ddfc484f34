#pragma once

#include "client/upgrade/restart_log.h"
#include "cluster/cluster_client.h"

// A copy of the cluster map in the restart log. With it, the successor of a mount that crashes in an outage starts like
// a client that has been cut off, and can fail or interrupt calls until the cluster returns.
namespace dcfs::client {

// Never returns.
Task<> log_each_map(ClusterClient& cluster, RestartLog& log);
// Reads the restart log of another process. That of release 0.5.2 has no map.
std::optional<proto::MapDelta> find_logged_map(std::shared_ptr<char> memory, size_t size);

}  // namespace dcfs::client
