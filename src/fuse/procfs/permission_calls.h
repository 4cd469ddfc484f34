#pragma once

#include <fcntl.h>

#include "fuse/procfs/thread_inspection.h"
#include "proto/metadata.pb.h"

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
// Returns the access that `call` needs to `inode` of the file system `device`, which it has reached: that of the call
// for its target, and X_OK for a directory on its path. Returns 0 if that is unknown. The walk sends requests.
int find_required_access(uint64_t thread_id, const PermissionCall& call, dev_t device, const proto::Attributes& inode);

}  // namespace dcfs::fuse
