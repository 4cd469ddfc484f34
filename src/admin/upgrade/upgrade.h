#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/cluster_client.h"

namespace dcfs {

// Raises the cluster to kMaxFeatureLevel, which ends the possibility of a rollback. It can be repeated. `cluster` needs
// the administrator role.
Task<Status> finalize_upgrade(ClusterClient& cluster, std::optional<uint32_t> min_client_level = std::nullopt);

// Returns the host names of the clients below kMaxFeatureLevel that have a session. An idle client has none.
Task<Result<std::set<std::string>>> list_outdated_client_hosts(ClusterClient& cluster);

}  // namespace dcfs
