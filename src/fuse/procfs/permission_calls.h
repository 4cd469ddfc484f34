#pragma once

#include <fcntl.h>

#include "fuse/procfs/thread_inspection.h"

// The system calls that only check a permission, and so send no request of their own: the families of access(2) and
// chdir(2).
namespace dcfs::fuse {

struct PermissionCall {
  int access = 0;  // A combination of R_OK, W_OK and X_OK.
  int directory_descriptor = AT_FDCWD;
  uint64_t path_address = 0;  // 0 for an empty path.
  bool follows_symlink = true;
};

std::optional<PermissionCall> parse_permission_call(const SystemCall& call);
// Returns the inode to which the path of `call` leads, if it is on the file system `device`. The walk sends requests.
std::optional<InodeId> find_target_inode(uint64_t thread_id, const PermissionCall& call, dev_t device);

}  // namespace dcfs::fuse
