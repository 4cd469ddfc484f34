#pragma once

#include "cluster/access/client_identity.h"
#include "metadata/leader/handlers/handlers.h"
#include "proto/client_eviction.pb.h"

// The inspection and eviction of a client by an administrator.
namespace dcfs::metadata {

Status check_not_evicted(const Leadership& leadership, ClientId client_id);

Response<proto::InspectClient> handle_request(Leadership& leadership, const proto::InspectClient::Request& request);
Response<proto::EvictClient> handle_request(Leadership& leadership, const proto::EvictClient::Request& request);

}  // namespace dcfs::metadata
