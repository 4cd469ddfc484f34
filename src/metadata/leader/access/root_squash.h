#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// The values are the permission bits of which an inode of root needs one if root is squashed.
enum class InodeAccess : uint8_t { kAttributes = 0, kSearch = 1, kWrite = 2, kRead = 4, kReadOrWrite = 6 };

// Returns kPermissionDenied if `credential` squashes root, and `inode` belongs to root and denies `access` to others.
Status check_squashed_access(const proto::CredentialRecord& credential, const proto::Attributes& inode,
                             InodeAccess access);
// The same, for the credential of a session and the present attributes of an inode of this shard.
Status check_squashed_access(const Leadership& leadership, SessionId session_id, InodeId inode_id, InodeAccess access);

InodeAccess get_lease_access(const proto::AcquireWriteLease::Request& request);

}  // namespace dcfs::metadata
