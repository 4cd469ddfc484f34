#include "metadata/leader/access/root_squash.h"

namespace dcfs::metadata {

Status check_squashed_access(const proto::CredentialRecord& credential, const proto::Attributes& inode,
                             InodeAccess access) {
  if (!credential.squashes_root() || inode.user_id() != 0) return {};
  // A client can claim any group but that of root.
  const uint32_t permitted_bits = inode.mode() | (inode.group_id() == 0 ? 0 : inode.mode() >> 3);
  if (access == InodeAccess::kAttributes || (static_cast<uint32_t>(access) & permitted_bits) != 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "inode {} belongs to root, whom credential {} squashes",
                    inode.inode_id(), credential.name());
}

Status check_squashed_access(const Leadership& leadership, SessionId session_id, InodeId inode_id, InodeAccess access) {
  const std::shared_ptr<Session> session = leadership.sessions.find(session_id);
  if (!session || session->credential_id == 0) return {};
  const auto* credential = leadership.cluster.get_map().get_credentials().find(session->credential_id);
  if (credential == nullptr || !credential->squashes_root()) return {};
  const auto inode = read_inode(leadership.get_state(), inode_id);
  return inode.is_ok() ? check_squashed_access(*credential, inode->attributes(), access) : Status();
}

// A punch also takes a lease for reading, which no byte limit refuses.
InodeAccess get_lease_access(const proto::AcquireWriteLease::Request& request) {
  return request.purpose() == proto::AcquireWriteLease::READING ? InodeAccess::kReadOrWrite : InodeAccess::kWrite;
}

}  // namespace dcfs::metadata
