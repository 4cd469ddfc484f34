#include "client/types/identity.h"

#include <linux/capability.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "cluster/access/team_credentials.h"
#include "cluster/files/ownership.h"
#include "common/file_mode.h"

namespace dcfs {
namespace {

// umask() can read the mask only by changing it, which would race with other threads.
Result<uint32_t> read_umask() {
  constexpr const char* kPath = "/proc/thread-self/status";
  std::ifstream status(kPath);
  for (std::string word; status >> word;) {
    if (uint32_t mask = 0; word == "Umask:" && status >> std::oct >> mask) return mask;
  }
  return make_error(ErrorCode::kIoError, "cannot read the umask from {}", kPath);
}

}  // namespace

Result<Identity> Identity::read_from_process() {
  Identity identity(geteuid(), {}, geteuid() == 0 ? kAllCapabilities : 0);
  identity.is_unrestricted_ = identity.is_root();
  identity.group_ids_.resize(1 + getgroups(0, nullptr), getegid());
  if (getgroups(identity.group_ids_.size() - 1, identity.group_ids_.data() + 1) < 0) {
    return make_system_error(errno, "cannot read the supplementary groups");
  }
  DCFS_ASSIGN_OR_RETURN(identity.umask_, read_umask());
  // Older kernels show it only to root, and Debian sets it.
  identity.protects_symlinks_ = std::ifstream("/proc/sys/fs/protected_symlinks").get() != '0';
  return identity;
}

void Identity::squash_root() {
  if (!is_root()) return;
  user_id_ = kSquashedId;
  group_ids_ = {kSquashedId};
  capabilities_ = 0;
  is_unrestricted_ = false;
}

bool Identity::is_in_group(uint32_t group_id) const {
  return std::ranges::find(group_ids_, group_id) != group_ids_.end();
}

proto::TrashUser Identity::make_trash_user() const {
  proto::TrashUser user;
  user.set_user_id(user_id_);
  user.mutable_group_ids()->Assign(group_ids_.begin(), group_ids_.end());
  return user;
}

NewInode Identity::make_new_inode(const proto::Attributes& directory, uint32_t mode) const {
  // The file inherits the directory's group, whose privileges only a member may hand out.
  if ((directory.mode() & S_ISGID) && !is_root() && !is_in_group(directory.group_id())) {
    mode &= ~(get_set_id_bits(mode) & S_ISGID);
  }
  NewInode inode{.mode = S_ISLNK(mode) ? mode : mode & ~umask_, .user_id = user_id_, .group_id = group_ids_.front()};
  require_ownership(directory, inode.preconditions);
  return inode;
}

Status Identity::check_access(const proto::Attributes& inode, int access) const {
  const int shift = user_id_ == inode.user_id() ? 6 : is_in_group(inode.group_id()) ? 3 : 0;
  if ((access & ~(inode.mode() >> shift)) == 0 || has_capability(CAP_DAC_OVERRIDE)) return {};
  const int read_access = S_ISDIR(inode.mode()) ? R_OK | X_OK : R_OK;
  if ((access & ~read_access) == 0 && has_capability(CAP_DAC_READ_SEARCH)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "user {} lacks {}{}{} permission on an inode of {}:{} with mode {:04o}", user_id_,
                    access & R_OK ? "r" : "", access & W_OK ? "w" : "", access & X_OK ? "x" : "", inode.user_id(),
                    inode.group_id(), inode.mode() & ALLPERMS);
}

Status Identity::check_owner(const proto::Attributes& inode) const {
  if (user_id_ == inode.user_id() || has_capability(CAP_FOWNER)) return {};
  return make_error(ErrorCode::kNotPermitted, "the inode belongs to user {}, not to user {}", inode.user_id(),
                    user_id_);
}

Status Identity::check_link_source(const proto::Attributes& inode) const {
  const bool is_safe =
      S_ISREG(inode.mode()) && get_set_id_bits(inode.mode()) == 0 && check_access(inode, R_OK | W_OK).is_ok();
  return is_safe ? Status() : check_owner(inode);
}

Status Identity::check_symlink(const proto::Attributes& directory, const proto::Attributes& symlink) const {
  const bool is_shared = (directory.mode() & S_ISVTX) && (directory.mode() & S_IWOTH);
  const bool is_trusted = symlink.user_id() == user_id_ || symlink.user_id() == directory.user_id();
  if (!protects_symlinks_ || !is_shared || is_trusted) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "fs.protected_symlinks forbids following a link of user {} in a sticky directory of user {}",
                    symlink.user_id(), directory.user_id());
}

Status Identity::check_user_attribute_access(const proto::Attributes& inode, int access) const {
  if (!S_ISREG(inode.mode()) && !S_ISDIR(inode.mode())) {
    return {access == W_OK ? ErrorCode::kNotPermitted : ErrorCode::kNoAttribute,
            "a special file has no extended attributes"};
  }
  if (access == W_OK && S_ISDIR(inode.mode()) && (inode.mode() & S_ISVTX)) DCFS_RETURN_IF_ERROR(check_owner(inode));
  return check_access(inode, access);
}

bool Identity::is_restricted_by_sticky_bit(const proto::Attributes& directory) const {
  return (directory.mode() & S_ISVTX) && user_id_ != directory.user_id() && !is_unrestricted_;
}

Status Identity::authorize_changes(const proto::Attributes& inode, proto::SetAttributes::Request& changes,
                                   bool is_touch) const {
  DCFS_RETURN_IF_ERROR(check_owner_change(inode, changes));
  if ((changes.has_user_id() || changes.has_group_id()) && !S_ISDIR(inode.mode())) {
    changes.set_clear_set_id_bits(true);
    changes.set_clear_capabilities(true);
  }
  if (changes.has_permissions()) {
    DCFS_RETURN_IF_ERROR(check_owner(inode));
    if (!is_in_group(inode.group_id()) && !has_capability(CAP_FSETID)) {
      changes.set_permissions(changes.permissions() & ~S_ISGID);
    }
  }
  if ((changes.has_access_time_ns() || changes.has_modification_time_ns()) && !check_owner(inode).is_ok()) {
    DCFS_RETURN_IF_ERROR(is_touch ? check_access(inode, W_OK) : check_owner(inode));
  }
  require_ownership(inode, *changes.mutable_preconditions());
  return {};
}

Status Identity::check_owner_change(const proto::Attributes& inode,
                                    const proto::SetAttributes::Request& changes) const {
  if ((!changes.has_user_id() && !changes.has_group_id()) || has_capability(CAP_CHOWN)) return {};
  const bool is_other_user = changes.has_user_id() && changes.user_id() != inode.user_id();
  const bool is_other_group =
      changes.has_group_id() && changes.group_id() != inode.group_id() && !is_in_group(changes.group_id());
  if (user_id_ == inode.user_id() && !is_other_user && !is_other_group) return {};
  return make_error(ErrorCode::kNotPermitted, "user {} may only assign an own inode to an own group", user_id_);
}

void Identity::require_ownership(const proto::Attributes& inode, proto::Preconditions& preconditions) const {
  if (!is_unrestricted_) *preconditions.add_ownerships() = make_ownership(inode);
}

}  // namespace dcfs
