// The PathOperations that open, create, remove and rename.
#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <cstdio>

#include "client/path/path_operations.h"
#include "client/types/posix_types.h"

namespace dcfs::library {
namespace {

// O_CLOEXEC and the others that have no meaning here are accepted.
constexpr int kUnsupportedOpenFlags = O_PATH | O_TMPFILE;  // The latter includes O_DIRECTORY.
constexpr int kMaxCheckedDepth = 256;

OpenFlags make_open_flags(int flags, const Identity& identity) {
  OpenFlags open_flags = convert_open_flags(flags);
  open_flags.is_synchronous = (flags & O_DSYNC) != 0;
  open_flags.must_clear_set_id = !identity.is_root();
  return open_flags;
}

InodeId get_inode_id(const ResolvedPath& entry) { return entry.inode ? entry.inode->inode_id() : 0; }

Status make_exists_error(const ResolvedPath& entry) {
  return make_error(ErrorCode::kAlreadyExists, "'{}' already exists", entry.name);
}

Status make_directory_error(const ResolvedPath& entry) {
  return make_error(ErrorCode::kIsDirectory, "'{}' names a directory", entry.name);
}

Status check_removable_name(const ResolvedPath& entry, bool is_directory) {
  if (entry.is_ordinary_name()) return {};
  if (!is_directory) return make_directory_error(entry);
  const ErrorCode code = entry.name.empty()  ? ErrorCode::kBusy
                         : entry.name == "." ? ErrorCode::kInvalidArgument
                                             : ErrorCode::kDirectoryNotEmpty;
  return make_error(code, "the directory '{}' cannot be removed by that name", entry.name.empty() ? "/" : entry.name);
}

Status check_rename_names(const ResolvedPath& source, const ResolvedPath& target, unsigned flags) {
  const bool is_exchange = flags & RENAME_EXCHANGE;
  if (!source.is_ordinary_name() || (!target.is_ordinary_name() && !(flags & RENAME_NOREPLACE))) {
    return {ErrorCode::kBusy, "the root, '.' and '..' cannot be renamed or replaced"};
  }
  if (!source.inode && target.is_ordinary_name()) return source.check_inode();
  if (target.inode && (flags & RENAME_NOREPLACE)) return make_exists_error(target);
  if (is_exchange) DCFS_RETURN_IF_ERROR(target.check_inode());
  DCFS_RETURN_IF_ERROR(source.check_inode());
  if (is_exchange || !target.has_trailing_slash || S_ISDIR(source.inode->mode())) return {};
  return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", source.name);
}

}  // namespace

Task<Result<proto::Attributes>> PathOperations::get_attributes(std::string_view path, LastSymlink last_symlink) {
  DCFS_CO_ASSIGN_OR_RETURN(ResolvedPath entry, co_await resolve(path, last_symlink));
  DCFS_CO_RETURN_IF_ERROR(entry.check_inode());
  // The walk does not need the current link counts and times of its directories.
  if (entry.name.empty() || entry.name == ".") co_return co_await file_system_.get_attributes(entry.inode->inode_id());
  co_return *std::move(entry.inode);
}

Task<Result<OpenedFile>> PathOperations::open_file(std::string_view path, int flags, uint32_t mode) {
  if ((flags & kUnsupportedOpenFlags) || (flags & O_ACCMODE) == O_ACCMODE) {
    co_return make_error(ErrorCode::kInvalidArgument, "open flags {:#o} are not supported", flags);
  }
  const bool is_exclusive = (flags & O_CREAT) && (flags & O_EXCL);
  const LastSymlink last_symlink = is_exclusive || ((flags & O_CREAT) && path.ends_with('/')) ? LastSymlink::kKeep
                                   : flags & O_NOFOLLOW ? LastSymlink::kFollowBeforeSlash
                                                        : LastSymlink::kFollow;
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath entry, co_await resolve(path, last_symlink));
  if (flags & O_CREAT) {
    if (entry.has_trailing_slash && entry.is_ordinary_name()) co_return make_directory_error(entry);
    if (!entry.inode) co_return co_await create_file(entry, flags, mode);
    if (is_exclusive) co_return make_exists_error(entry);
  }
  co_return co_await open_existing_file(entry, flags);
}

Task<Result<OpenedFile>> PathOperations::create_file(const ResolvedPath& entry, int flags, uint32_t mode) {
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(entry.directory, W_OK | X_OK));
  const auto created = co_await file_system_.create_file(
      entry.directory.inode_id(), entry.name, identity_.make_new_inode(entry.directory, S_IFREG | (mode & ALLPERMS)),
      make_open_flags(flags, identity_));
  if (created.get_code() == ErrorCode::kAlreadyExists && !(flags & O_EXCL)) {
    co_return make_error(ErrorCode::kStaleInode, "another client has created '{}'", entry.name);
  }
  DCFS_CO_RETURN_IF_ERROR(created);
  co_return OpenedFile{created->attributes.inode_id(), created->handle};
}

Task<Result<bool>> PathOperations::try_create_complete_file(std::string_view path, uint32_t mode, Buffer data,
                                                            DataLoader load_data) {
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath entry, co_await resolve(path, LastSymlink::kKeep));
  if (entry.inode || entry.has_trailing_slash) co_return false;
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(entry.directory, W_OK | X_OK));
  const auto created = co_await file_system_.create_complete_file(
      entry.directory.inode_id(), entry.name, identity_.make_new_inode(entry.directory, S_IFREG | (mode & ALLPERMS)),
      std::move(data), std::move(load_data));
  if (created.get_code() == ErrorCode::kAlreadyExists || created.get_code() == ErrorCode::kUnsupported) co_return false;
  DCFS_CO_RETURN_IF_ERROR(created);
  co_return true;
}

Task<Result<OpenedFile>> PathOperations::open_existing_file(const ResolvedPath& entry, int flags) {
  DCFS_CO_RETURN_IF_ERROR(entry.check_inode());
  const proto::Attributes& inode = *entry.inode;
  if (S_ISLNK(inode.mode())) co_return make_error(ErrorCode::kSymlinkLoop, "'{}' is a symbolic link", entry.name);
  if (S_ISDIR(inode.mode())) co_return make_directory_error(entry);
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(inode, get_required_access(flags)));
  proto::Preconditions preconditions;
  identity_.require_ownership(inode, preconditions);
  DCFS_CO_ASSIGN_OR_RETURN(
      const FileHandle handle,
      co_await file_system_.open(inode.inode_id(), make_open_flags(flags, identity_), preconditions));
  co_return OpenedFile{inode.inode_id(), handle};
}

Task<Result<InodeId>> PathOperations::open_directory(std::string_view path) {
  DCFS_CO_ASSIGN_OR_RETURN(ResolvedPath entry, co_await resolve(path, LastSymlink::kFollow));
  entry.has_trailing_slash = true;
  DCFS_CO_RETURN_IF_ERROR(entry.check_inode());
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(*entry.inode, R_OK));
  co_return entry.inode->inode_id();
}

Task<Result<ResolvedPath>> PathOperations::resolve_new_entry(std::string_view path, bool is_directory) {
  DCFS_CO_ASSIGN_OR_RETURN(ResolvedPath entry, co_await resolve(path, LastSymlink::kKeep));
  if (entry.inode) co_return make_exists_error(entry);
  if (entry.has_trailing_slash && !is_directory) co_return entry.check_inode();
  co_return entry;
}

Task<Status> PathOperations::create_inode(std::string_view path, uint32_t mode, std::string_view symlink_target) {
  if (S_ISLNK(mode) && symlink_target.empty()) co_return {ErrorCode::kNotFound, "the link's target is empty"};
  if (symlink_target.size() >= PATH_MAX) {
    co_return make_error(ErrorCode::kNameTooLong, "the link's target has {} bytes, expected fewer than {}",
                         symlink_target.size(), PATH_MAX);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath entry, co_await resolve_new_entry(path, S_ISDIR(mode)));
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(entry.directory, W_OK | X_OK));
  NewInode inode = identity_.make_new_inode(entry.directory, mode);
  inode.symlink_target = symlink_target;
  co_return (co_await file_system_.create_inode(entry.directory.inode_id(), entry.name, std::move(inode))).get_status();
}

Task<Status> PathOperations::create_link(std::string_view existing_path, std::string_view new_path) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await get_attributes(existing_path, LastSymlink::kFollowBeforeSlash));
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath entry, co_await resolve_new_entry(new_path, /*is_directory=*/false));
  DCFS_CO_RETURN_IF_ERROR(identity_.check_link_source(inode));
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(entry.directory, W_OK | X_OK));
  if (S_ISDIR(inode.mode())) co_return {ErrorCode::kNotPermitted, "a directory cannot have hard links"};
  proto::Preconditions preconditions;
  identity_.require_ownership(inode, preconditions);
  identity_.require_ownership(entry.directory, preconditions);
  co_return (co_await file_system_.link(inode.inode_id(), entry.directory.inode_id(), entry.name, preconditions))
      .get_status();
}

Task<Status> PathOperations::remove(std::string_view path, bool is_directory) {
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath entry, co_await resolve(path, LastSymlink::kKeep));
  DCFS_CO_RETURN_IF_ERROR(check_removable_name(entry, is_directory));
  if (!is_directory || !entry.inode) DCFS_CO_RETURN_IF_ERROR(entry.check_inode());
  if (!is_directory && entry.has_trailing_slash) co_return make_directory_error(entry);
  proto::Preconditions preconditions;
  DCFS_CO_ASSIGN_OR_RETURN(const bool depends_on_inode, authorize_removal(entry, preconditions));
  if (depends_on_inode) preconditions.set_source_inode_id(get_inode_id(entry));
  co_return co_await file_system_.remove(entry.directory.inode_id(), entry.name, is_directory, preconditions);
}

Result<bool> PathOperations::authorize_removal(const ResolvedPath& entry, proto::Preconditions& preconditions) const {
  DCFS_RETURN_IF_ERROR(identity_.check_access(entry.directory, W_OK | X_OK));
  identity_.require_ownership(entry.directory, preconditions);
  if (!identity_.is_restricted_by_sticky_bit(entry.directory)) return false;
  if (!entry.inode) return true;
  DCFS_RETURN_IF_ERROR(identity_.check_owner(*entry.inode).add_context("the directory is sticky"));
  identity_.require_ownership(*entry.inode, preconditions);
  return true;
}

Task<Status> PathOperations::rename(std::string_view source_path, std::string_view target_path, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    co_return make_error(ErrorCode::kInvalidArgument, "rename flags {:#x} are not supported", flags);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath source, co_await resolve(source_path, LastSymlink::kKeep));
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath target, co_await resolve(target_path, LastSymlink::kKeep));
  Result<proto::Preconditions> preconditions = co_await authorize_rename(source, target, flags);
  if (!preconditions.is_ok() && source.inode) {
    // The error holds only if the source was still in place when the target was resolved.
    DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath current, co_await resolve(source_path, LastSymlink::kKeep));
    if (get_inode_id(current) != get_inode_id(source))
      co_return {ErrorCode::kPreconditionFailed, "the source has changed"};
  }
  DCFS_CO_RETURN_IF_ERROR(preconditions);

  proto::Rename::Request request;
  request.set_source_directory_id(source.directory.inode_id());
  request.set_source_name(source.name);
  request.set_target_directory_id(target.directory.inode_id());
  request.set_target_name(target.name);
  request.set_no_replace(flags == RENAME_NOREPLACE);
  request.set_exchange(flags == RENAME_EXCHANGE);
  *request.mutable_preconditions() = *std::move(preconditions);
  co_return co_await file_system_.rename(std::move(request));
}

// The shard makes the authoritative check. This one only gives these errors precedence over those of permissions.
Task<Status> PathOperations::check_rename_ancestry(const ResolvedPath& source, const ResolvedPath& target,
                                                   bool is_exchange) {
  if (source.directory.inode_id() == target.directory.inode_id()) co_return {};
  for (const auto& [moved, other] : {std::pair(&source, &target), std::pair(&target, &source)}) {
    if (!moved->inode || !S_ISDIR(moved->inode->mode())) continue;
    proto::Attributes ancestor = other->directory;
    for (int depth = 0; depth < kMaxCheckedDepth && ancestor.inode_id() != kRootInode; ++depth) {
      if (ancestor.inode_id() == moved->inode->inode_id()) {
        co_return make_error(
            moved == &source || is_exchange ? ErrorCode::kInvalidArgument : ErrorCode::kDirectoryNotEmpty,
            "'{}' is an ancestor of '{}'", moved->name, other->name);
      }
      DCFS_CO_ASSIGN_OR_RETURN(ancestor,
                               co_await file_system_.get_attributes(ancestor.parent_id(), RemoteWrites::kIgnored));
    }
  }
  co_return {};
}

Task<Result<proto::Preconditions>> PathOperations::authorize_rename(const ResolvedPath& source,
                                                                    const ResolvedPath& target, unsigned flags) {
  DCFS_CO_RETURN_IF_ERROR(check_rename_names(source, target, flags));
  const bool is_exchange = flags == RENAME_EXCHANGE;
  proto::Preconditions preconditions;
  // Two links of one inode need no permission. Only the shard can tell that no rename came between the two lookups.
  if (get_inode_id(source) == get_inode_id(target)) {
    preconditions.set_source_inode_id(get_inode_id(source));
    preconditions.set_target_inode_id(get_inode_id(target));
    co_return preconditions;
  }
  DCFS_CO_RETURN_IF_ERROR(co_await check_rename_ancestry(source, target, is_exchange));
  DCFS_CO_ASSIGN_OR_RETURN(const bool depends_on_source, authorize_removal(source, preconditions));
  DCFS_CO_ASSIGN_OR_RETURN(const bool depends_on_target, authorize_removal(target, preconditions));
  const bool is_directory = S_ISDIR(source.inode->mode());
  if (target.inode && !is_exchange && is_directory != S_ISDIR(target.inode->mode())) {
    co_return is_directory ? make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", target.name)
                           : make_directory_error(target);
  }
  // A directory that moves has its ".." changed.
  const bool checks_moves = source.directory.inode_id() != target.directory.inode_id() && !identity_.is_root();
  for (const ResolvedPath* moved : {&source, is_exchange ? &target : nullptr}) {
    if (!checks_moves || moved == nullptr || !S_ISDIR(moved->inode->mode())) continue;
    DCFS_CO_RETURN_IF_ERROR(identity_.check_access(*moved->inode, W_OK));
    identity_.require_ownership(*moved->inode, preconditions);
  }
  if (depends_on_source || checks_moves) preconditions.set_source_inode_id(get_inode_id(source));
  if (depends_on_target || (checks_moves && is_exchange)) preconditions.set_target_inode_id(get_inode_id(target));
  co_return preconditions;
}

}  // namespace dcfs::library
