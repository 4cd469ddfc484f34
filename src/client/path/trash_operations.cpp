// The PathOperations that move a name into and out of the trash.
#include <sys/stat.h>
#include <unistd.h>

#include "client/path/path_operations.h"
#include "cluster/files/trash.h"

namespace dcfs::library {

// The permissions are those of a rename into another directory.
Task<Status> PathOperations::move_to_trash(std::string_view path, std::string_view id) {
  std::string directory_path;
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath source,
                           co_await resolve_path(file_system_, identity_, path, LastSymlink::kKeep, &directory_path));
  DCFS_CO_RETURN_IF_ERROR(source.check_inode());
  if (!source.is_ordinary_name())
    co_return Status(ErrorCode::kInvalidArgument, "the root, '.' and '..' cannot be removed");
  proto::Rename::Request request;
  proto::Preconditions& preconditions = *request.mutable_preconditions();
  DCFS_CO_RETURN_IF_ERROR(authorize_removal(source, preconditions));
  if (S_ISDIR(source.inode->mode())) {
    DCFS_CO_RETURN_IF_ERROR(identity_.check_access(*source.inode, W_OK));
    identity_.require_ownership(*source.inode, preconditions);
  }
  preconditions.set_source_inode_id(source.inode->inode_id());
  request.set_source_directory_id(source.directory.inode_id());
  request.set_source_name(source.name);
  request.set_target_directory_id(kTrashInode);
  request.set_target_name(make_trash_name(source.directory.volume_id(), id));
  request.set_no_replace(true);
  request.mutable_trash()->set_path(directory_path + "/" + source.name);
  *request.mutable_trash()->mutable_user() = identity_.make_trash_user();
  co_return co_await file_system_.rename(std::move(request));
}

Task<Status> PathOperations::restore_from_trash(VolumeId volume_id, std::string_view id, std::string_view path) {
  DCFS_CO_ASSIGN_OR_RETURN(const ResolvedPath target, co_await resolve_new_entry(path, /*is_directory=*/true));
  DCFS_CO_RETURN_IF_ERROR(identity_.check_access(target.directory, W_OK | X_OK));
  proto::Rename::Request request;
  identity_.require_ownership(target.directory, *request.mutable_preconditions());
  request.set_source_directory_id(kTrashInode);
  request.set_source_name(make_trash_name(volume_id, id));
  request.set_target_directory_id(target.directory.inode_id());
  request.set_target_name(target.name);
  request.set_no_replace(true);
  co_return co_await file_system_.rename(std::move(request));
}

}  // namespace dcfs::library
