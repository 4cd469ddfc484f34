#pragma once

#include <vector>

#include "client/file_system.h"

namespace dcfs::library {

// The user on whose behalf a client acts. It makes the checks that the kernel makes for a mount.
class Identity {
 public:
  static Result<Identity> read_from_process();

  bool is_root() const { return user_id_ == 0; }
  bool is_in_group(uint32_t group_id) const;
  // `mode` has the file type. Applies the umask, except to a symbolic link.
  NewInode make_new_inode(const proto::Attributes& directory, uint32_t mode) const;

  // `access` is a combination of R_OK, W_OK and, for a directory, X_OK.
  Status check_access(const proto::Attributes& inode, int access) const;
  Status check_owner(const proto::Attributes& inode) const;
  // Whether the entry of `inode` may be removed from `directory`, or replaced.
  Status check_removal(const proto::Attributes& directory, const proto::Attributes& inode) const;
  // The rule of fs.protected_hardlinks.
  Status check_link_source(const proto::Attributes& inode) const;

 private:
  uint32_t user_id_ = 0;
  std::vector<gid_t> group_ids_;  // The effective group is first.
  uint32_t umask_ = 0;
};

}  // namespace dcfs::library
