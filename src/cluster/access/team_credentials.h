#pragma once

#include "cluster/cluster_client.h"

// The rights of the keys that the cluster map registers. See docs/operator/teams.md.
namespace dcfs {

namespace features {
// The map has credential records, and servers accept their keys.
inline constexpr Feature kTeamCredentials{4};
}  // namespace features

// The name of the record with id 0, which has the state of client.pem.
inline constexpr std::string_view kSharedClientName = "shared-client";
// The user id and the group id that replace those of root.
inline constexpr uint32_t kSquashedId = 65534;

// Returns kPermissionDenied if the credential is not active, and kUnavailable if the map does not have it.
Result<const proto::CredentialRecord*> find_active_credential(const ClusterMap& map, CredentialId id);

// Returns kPermissionDenied without a grant, and kReadOnly for a write with a read-only one.
Status check_grant(const proto::CredentialRecord& credential, VolumeId volume_id, bool is_write);

// While it exists, the endpoint of `cluster` serves only the clients whose credential the map shows as active.
class PeerAuthorizer {
 public:
  explicit PeerAuthorizer(ClusterClient& cluster);
  PeerAuthorizer(const PeerAuthorizer&) = delete;
  PeerAuthorizer& operator=(const PeerAuthorizer&) = delete;
  ~PeerAuthorizer() { endpoint_.set_peer_authorizer(nullptr); }

 private:
  RpcEndpoint& endpoint_;
};

}  // namespace dcfs
