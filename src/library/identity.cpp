#include "library/identity.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "common/file_mode.h"

namespace dcfs::library {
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
  Identity identity;
  identity.user_id_ = geteuid();
  identity.group_ids_.resize(1 + getgroups(0, nullptr), getegid());
  if (getgroups(identity.group_ids_.size() - 1, identity.group_ids_.data() + 1) < 0) {
    return make_system_error(errno, "cannot read the supplementary groups");
  }
  DCFS_ASSIGN_OR_RETURN(identity.umask_, read_umask());
  return identity;
}

bool Identity::is_in_group(uint32_t group_id) const {
  return std::ranges::find(group_ids_, group_id) != group_ids_.end();
}

NewInode Identity::make_new_inode(const proto::Attributes& directory, uint32_t mode) const {
  // The file inherits the directory's group, whose privileges only a member may hand out.
  if ((directory.mode() & S_ISGID) && !is_root() && !is_in_group(directory.group_id())) {
    mode &= ~(get_set_id_bits(mode) & S_ISGID);
  }
  return {.mode = S_ISLNK(mode) ? mode : mode & ~umask_, .user_id = user_id_, .group_id = group_ids_.front()};
}

Status Identity::check_access(const proto::Attributes& inode, int access) const {
  const int shift = user_id_ == inode.user_id() ? 6 : is_in_group(inode.group_id()) ? 3 : 0;
  if (is_root() || (access & ~(inode.mode() >> shift)) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "user {} lacks {}{}{} permission on an inode of {}:{} with mode {:04o}", user_id_,
                    access & R_OK ? "r" : "", access & W_OK ? "w" : "", access & X_OK ? "x" : "", inode.user_id(),
                    inode.group_id(), inode.mode() & ALLPERMS);
}

Status Identity::check_owner(const proto::Attributes& inode) const {
  if (is_root() || user_id_ == inode.user_id()) return {};
  return make_error(ErrorCode::kNotPermitted, "the inode belongs to user {}, not to user {}", inode.user_id(),
                    user_id_);
}

Status Identity::check_removal(const proto::Attributes& directory, const proto::Attributes& inode) const {
  DCFS_RETURN_IF_ERROR(check_access(directory, W_OK | X_OK));
  if (!(directory.mode() & S_ISVTX) || user_id_ == directory.user_id()) return {};
  return check_owner(inode).add_context("the directory is sticky");
}

Status Identity::check_link_source(const proto::Attributes& inode) const {
  const bool is_safe =
      S_ISREG(inode.mode()) && get_set_id_bits(inode.mode()) == 0 && check_access(inode, R_OK | W_OK).is_ok();
  return is_safe ? Status() : check_owner(inode);
}

}  // namespace dcfs::library
