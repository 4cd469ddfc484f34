#include "cluster/access/team_credentials.h"

namespace dcfs {
namespace {

Status make_unknown_key_error(CredentialId id) {
  return make_error(ErrorCode::kUnavailable, "the cluster map has no credential with id {:016x}", id);
}

Status check_state(const proto::CredentialRecord& credential) {
  switch (credential.state()) {
    case proto::CredentialRecord::ACTIVE:
      return {};
    case proto::CredentialRecord::EXPIRED:
      return make_error(ErrorCode::kPermissionDenied, "credential {} has expired", credential.name());
    case proto::CredentialRecord::SUSPENDED:
      return make_error(ErrorCode::kPermissionDenied,
                        "credential {0} is suspended since a recovery, until `dcfs credential extend {0}`",
                        credential.name());
    default:
      return make_error(ErrorCode::kPermissionDenied, "credential {} was revoked", credential.name());
  }
}

Status authorize_peer(const ClusterMap& map, const PeerIdentity& peer) {
  if (peer.role > Role::kClient) return {};
  const proto::CredentialRecord* credential = map.get_credentials().find(peer.get_credential_id());
  if (peer.role == Role::kClient) return credential == nullptr ? Status() : check_state(*credential);
  const std::string_view key_digest(reinterpret_cast<const char*>(peer.key_digest.data()), peer.key_digest.size());
  if (credential == nullptr || credential->key_digest() != key_digest)
    return make_unknown_key_error(peer.get_credential_id());
  return check_state(*credential);
}

}  // namespace

Result<const proto::CredentialRecord*> find_active_credential(const ClusterMap& map, CredentialId id) {
  const proto::CredentialRecord* credential = map.get_credentials().find(id);
  if (credential == nullptr || id == 0) return make_unknown_key_error(id);
  DCFS_RETURN_IF_ERROR(check_state(*credential));
  return credential;
}

Status check_grant(const proto::CredentialRecord& credential, VolumeId volume_id, bool is_write) {
  const auto grant = std::ranges::find(credential.grants(), volume_id, &proto::CredentialRecord::Grant::volume_id);
  if (grant == credential.grants().end()) {
    return make_error(ErrorCode::kPermissionDenied, "credential {} has no access outside its volumes",
                      credential.name());
  }
  if (!is_write || !grant->is_read_only()) return {};
  return make_error(ErrorCode::kReadOnly, "credential {} has read-only access to the volume", credential.name());
}

PeerAuthorizer::PeerAuthorizer(ClusterClient& cluster) : endpoint_(cluster.get_endpoint()) {
  endpoint_.set_peer_authorizer(std::bind_front(authorize_peer, std::cref(cluster.get_map())));
}

}  // namespace dcfs
