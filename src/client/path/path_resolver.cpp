#include "client/path/path_resolver.h"

#include <sys/stat.h>
#include <unistd.h>

#include <climits>

namespace dcfs::library {
namespace {

constexpr int kMaxSymlinkCount = 40;

// Removes the first component from `path`, with the slashes before it.
std::string take_component(std::string& path) {
  const size_t begin = std::min(path.find_first_not_of('/'), path.size());
  const size_t end = std::min(path.find('/', begin), path.size());
  std::string component = path.substr(begin, end - begin);
  path.erase(0, end);
  return component;
}

void append_component(std::string& directory_path, const ResolvedPath& step) {
  if (step.is_ordinary_name()) {
    directory_path += "/" + step.name;
  } else if (step.name == ".." && !directory_path.empty()) {
    directory_path.erase(directory_path.rfind('/'));
  }
}

// Sets `step.inode` from `step.directory` and `step.name`.
Task<Status> find_entry(FileSystem& file_system, const Identity& identity, ResolvedPath& step,
                        RemoteWrites remote_writes) {
  step.inode = step.directory;
  if (step.name.empty()) co_return {};
  DCFS_CO_RETURN_IF_ERROR(identity.check_access(step.directory, X_OK));
  if (step.name == ".") co_return {};
  auto inode = co_await (step.name == ".." ? file_system.get_attributes(step.directory.parent_id(), remote_writes)
                                           : file_system.lookup(step.directory.inode_id(), step.name, remote_writes));
  step.inode.reset();
  if (inode.get_code() == ErrorCode::kNotFound) co_return {};
  DCFS_CO_ASSIGN_OR_RETURN(step.inode, std::move(inode));
  co_return {};
}

}  // namespace

Status ResolvedPath::check_inode() const {
  if (!inode) return make_error(ErrorCode::kNotFound, "'{}' does not exist", name);
  if (!has_trailing_slash || S_ISDIR(inode->mode())) return {};
  return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", name);
}

Task<Result<ResolvedPath>> resolve_path(FileSystem& file_system, const Identity& identity, std::string_view path,
                                        LastSymlink last_symlink, std::string* directory_path) {
  if (path.empty()) co_return Status(ErrorCode::kNotFound, "the path is empty");
  if (path.size() >= PATH_MAX) {
    co_return make_error(ErrorCode::kNameTooLong, "the path has {} bytes, expected below {}", path.size(), PATH_MAX);
  }
  ResolvedPath step;
  DCFS_CO_ASSIGN_OR_RETURN(step.directory, co_await file_system.get_attributes(kRootInode, RemoteWrites::kIgnored));
  std::string rest(path);
  for (int symlink_count = 0;;) {
    step.name = take_component(rest);
    step.has_trailing_slash = !rest.empty();
    const bool is_last = rest.find_first_not_of('/') == std::string::npos;
    // Of the other components, only the type and the permissions are used.
    const RemoteWrites remote_writes = is_last ? RemoteWrites::kIncluded : RemoteWrites::kIgnored;
    DCFS_CO_RETURN_IF_ERROR(co_await find_entry(file_system, identity, step, remote_writes));

    const bool may_follow = !is_last || last_symlink == LastSymlink::kFollow ||
                            (last_symlink == LastSymlink::kFollowBeforeSlash && step.has_trailing_slash);
    if (may_follow && step.inode && S_ISLNK(step.inode->mode())) {
      if (++symlink_count > kMaxSymlinkCount) {
        co_return make_error(ErrorCode::kSymlinkLoop, "the path has more than {} symbolic links", kMaxSymlinkCount);
      }
      if (is_last) DCFS_CO_RETURN_IF_ERROR(identity.check_symlink(step.directory, *step.inode));
      rest.insert(0, step.inode->symlink_target());
      if (rest.starts_with('/')) {
        if (directory_path != nullptr) directory_path->clear();
        DCFS_CO_ASSIGN_OR_RETURN(step.directory,
                                 co_await file_system.get_attributes(kRootInode, RemoteWrites::kIgnored));
      }
    } else if (is_last) {
      co_return step;
    } else {
      DCFS_CO_RETURN_IF_ERROR(step.check_inode());
      step.directory = *std::move(step.inode);
      if (directory_path != nullptr) append_component(*directory_path, step);
    }
  }
}

}  // namespace dcfs::library
