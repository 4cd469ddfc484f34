#pragma once

#include <string_view>
#include <vector>

#include "client/types/file_types.h"
#include "common/status.h"

namespace dcfs {

// The user on whose behalf a client acts, and Linux's rules for what that user may do.
class Identity {
 public:
  static constexpr uint64_t kAllCapabilities = ~uint64_t{0};

  // The effective group is the first of `group_ids`. `capabilities` has a bit for each CAP_* number.
  Identity(uint32_t user_id, std::vector<gid_t> group_ids, uint64_t capabilities)
      : user_id_(user_id), group_ids_(std::move(group_ids)), capabilities_(capabilities) {}
  // Root has all capabilities, and other users have none.
  static Result<Identity> read_from_process();

  // Turns root into the unprivileged user kSquashedId.
  void squash_root();

  bool is_root() const { return user_id_ == 0; }
  bool is_in_group(uint32_t group_id) const;
  proto::TrashUser make_trash_user() const;
  // `mode` has the file type. Applies the umask, except to a symbolic link.
  NewInode make_new_inode(const proto::Attributes& directory, uint32_t mode) const;

  // `access` is a combination of R_OK, W_OK and X_OK.
  Status check_access(const proto::Attributes& inode, int access) const;
  Status check_owner(const proto::Attributes& inode) const;
  // The rule of fs.protected_hardlinks.
  Status check_link_source(const proto::Attributes& inode) const;
  // The rule of fs.protected_symlinks, for the last component of a path, if read_from_process() has found it set.
  Status check_symlink(const proto::Attributes& directory, const proto::Attributes& symlink) const;
  // `access` is R_OK or W_OK, for an extended attribute in the "user" namespace.
  Status check_user_attribute_access(const proto::Attributes& inode, int access) const;
  // True if this user may remove or replace only the entries of own inodes in `directory`.
  bool is_restricted_by_sticky_bit(const proto::Attributes& directory) const;

  // Checks a change of the mode, the owners or the times, adds its effect on the set-id bits and the capabilities, and
  // makes it depend on the ownership of `inode`. `is_touch` means that it sets both times to the present.
  Status authorize_changes(const proto::Attributes& inode, proto::SetAttributes::Request& changes,
                           bool is_touch = false) const;
  // Makes a mutation depend on the ownership of `inode`, unless nothing can restrict the user.
  void require_ownership(const proto::Attributes& inode, proto::Preconditions& preconditions) const;

 private:
  bool has_capability(int capability) const { return (capabilities_ >> capability & 1) != 0; }
  Status check_owner_change(const proto::Attributes& inode, const proto::SetAttributes::Request& changes) const;

  uint32_t user_id_;
  std::vector<gid_t> group_ids_;
  uint64_t capabilities_;
  uint32_t umask_ = 0;
  bool protects_symlinks_ = false;
  bool is_unrestricted_ = false;  // The capabilities are all, and hold for every inode.
};

// The namespace of the extended attributes that permissions govern.
constexpr std::string_view kUserNamespace = "user.";

}  // namespace dcfs
