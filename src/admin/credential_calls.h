#pragma once

#include "cluster/access/team_credentials.h"
#include "proto/credentials.pb.h"

// All of these require the administrator role.
namespace dcfs {

// Registers `key_digest`. Each of `volumes` is VOLUME:rw or VOLUME:ro.
Task<Status> create_credential(ClusterClient& cluster, proto::CreateCredential::Request request, KeyDigest key_digest,
                               std::vector<std::string> volumes);
// `request.known_epoch` is ignored.
Task<Status> update_credential(ClusterClient& cluster, proto::UpdateCredential::Request request);
Task<Result<proto::ListCredentials::Response>> list_credentials(ClusterClient& cluster);

}  // namespace dcfs
