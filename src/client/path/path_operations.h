#pragma once

#include <array>

#include "client/path/path_resolver.h"

namespace dcfs::library {

struct OpenedFile {
  InodeId inode = 0;
  FileHandle handle = 0;
};

// The system calls that take paths, with the kernel's checks in the kernel's order, so that the errno is the same.
// They return kStaleInode or kPreconditionFailed if an inode was removed or changed after the path was resolved: repeat
// the call then.
// The views must outlive the tasks.
class PathOperations {
 public:
  PathOperations(FileSystem& file_system, const Identity& identity) : file_system_(file_system), identity_(identity) {}

  Task<Result<proto::Attributes>> get_attributes(std::string_view path,
                                                 LastSymlink last_symlink = LastSymlink::kFollow);
  Task<Result<OpenedFile>> open_file(std::string_view path, int flags, uint32_t mode);
  // Creates a file with `data` in one step. Returns false if the name exists or the cluster lacks that feature.
  Task<Result<bool>> try_create_complete_file(std::string_view path, uint32_t mode, Buffer data,
                                              DataLoader load_data = {});
  Task<Result<InodeId>> open_directory(std::string_view path);

  // Creates a directory, or a symbolic link to `symlink_target`.
  Task<Status> create_inode(std::string_view path, uint32_t mode, std::string_view symlink_target = {});
  Task<Status> create_link(std::string_view existing_path, std::string_view new_path);
  Task<Status> remove(std::string_view path, bool is_directory);
  Task<Status> rename(std::string_view source_path, std::string_view target_path, unsigned flags);
  Task<Status> move_to_trash(std::string_view path, std::string_view id);
  Task<Status> restore_from_trash(VolumeId volume_id, std::string_view id, std::string_view path);

  Task<Status> set_mode(std::string_view path, uint32_t mode);
  Task<Status> set_owner(std::string_view path, uid_t user_id, gid_t group_id);
  Task<Status> set_times(std::string_view path, std::array<timespec, 2> times);
  Task<Status> set_size(std::string_view path, uint64_t size);
  Task<Status> set_size(InodeId inode, uint64_t size, proto::Preconditions preconditions, Caller caller = {});

  Task<Result<std::string>> get_extended_attribute(std::string_view path, std::string_view name);
  // Each name ends with a null byte.
  Task<Result<std::string>> list_extended_attributes(std::string_view path);
  // Removes the attribute if `value` is unset.
  Task<Status> set_extended_attribute(std::string_view path, std::string_view name,
                                      std::optional<std::string_view> value, int flags);

 private:
  Task<Result<ResolvedPath>> resolve(std::string_view path, LastSymlink last_symlink) {
    return resolve_path(file_system_, identity_, path, last_symlink);
  }
  Task<Result<ResolvedPath>> resolve_new_entry(std::string_view path, bool is_directory);
  Task<Result<OpenedFile>> create_file(const ResolvedPath& entry, int flags, uint32_t mode);
  Task<Result<OpenedFile>> open_existing_file(const ResolvedPath& entry, int flags);
  // Checks that `entry` may be removed or replaced. Returns true if that depends on the inode that it names.
  Result<bool> authorize_removal(const ResolvedPath& entry, proto::Preconditions& preconditions) const;
  Task<Result<proto::Preconditions>> authorize_rename(const ResolvedPath& source, const ResolvedPath& target,
                                                      unsigned flags);
  Task<Status> check_rename_ancestry(const ResolvedPath& source, const ResolvedPath& target, bool is_exchange);
  Task<Status> apply_changes(const proto::Attributes& inode, proto::SetAttributes::Request changes,
                             bool is_touch = false);
  Task<Result<proto::Attributes>> resolve_attribute_owner(std::string_view path, std::string_view name, int access);

  FileSystem& file_system_;
  const Identity& identity_;
};

}  // namespace dcfs::library
