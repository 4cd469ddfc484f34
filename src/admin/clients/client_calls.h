#pragma once

#include "cluster/access/client_identity.h"
#include "cluster/cluster_client.h"
#include "proto/client_eviction.pb.h"
#include "proto/monitoring.pb.h"

namespace dcfs {

// Returns all pages as one.
Task<Result<proto::ListClients::Response>> list_clients(ClusterClient& cluster);

// These two require the administrator role.
Task<Result<std::vector<proto::InspectClient::File>>> list_client_files(ClusterClient& cluster, ClientId id);
// Returns once no shard has a session of the client. Returns kNotFound if neither the manager nor a shard knows it.
Task<Status> evict_client(ClusterClient& cluster, ClientId id);

}  // namespace dcfs
