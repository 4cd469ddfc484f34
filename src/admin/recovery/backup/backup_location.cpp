#include "admin/recovery/backup/backup_location.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "admin/recovery/backup/backup.h"
#include "common/files.h"
#include "common/inode_number.h"

namespace dcfs::recovery {
namespace {

Task<Result<bool>> has_entry(FileSystem& files, uint32_t shard_count, InodeId directory, std::string name) {
  if (directory == 0 || get_owner_shard(directory) >= shard_count) co_return false;
  const auto attributes = co_await files.lookup(directory, std::move(name));
  if (attributes.is_ok()) co_return true;
  const int error_number = attributes.get_status().to_errno();
  if (error_number == ENOENT || error_number == ESTALE || error_number == ENOTDIR) co_return false;
  co_return attributes.get_status();
}

// An overlay has its own numbers for directories, but reports that of a new file in its upper directory.
Task<Result<bool>> has_inode(FileSystem& files, uint32_t shard_count, struct stat probe) {
  const InodeId inode = to_inode_id(probe.st_ino);
  if (inode == 0 || get_owner_shard(inode) >= shard_count) co_return false;
  const auto attributes = co_await files.get_attributes(inode, RemoteWrites::kIgnored);
  if (attributes.get_status().to_errno() == ESTALE) co_return false;
  DCFS_CO_RETURN_IF_ERROR(attributes.get_status());
  co_return attributes->change_time_ns() * 1ns == probe.st_ctim.tv_sec * 1s + probe.st_ctim.tv_nsec * 1ns;
}

}  // namespace

// Mounts of releases before 0.3.0 report the inode id as the number.
Task<Result<bool>> has_probe_file(FileSystem& files, uint32_t shard_count, uint64_t directory_number,
                                  std::string name) {
  for (const InodeId directory : {to_inode_id(directory_number), InodeId{directory_number}}) {
    DCFS_CO_ASSIGN_OR_RETURN(const bool is_found, co_await has_entry(files, shard_count, directory, name));
    if (is_found) co_return true;
  }
  co_return false;
}

// A mount does not name its cluster, and another cluster is a valid destination. So this creates a file through the
// mount, and looks it up in the cluster.
Status check_backup_location(ClientRuntime& client, const std::filesystem::path& path) {
  if (path.empty()) return {ErrorCode::kInvalidArgument, "the path of the backup is empty"};
  const std::filesystem::path target = std::filesystem::absolute(resolve_backup_path(path));
  struct statfs file_system{};
  struct stat directory{};
  struct stat probe{};
  // The backup itself reports a directory that does not exist.
  if (::statfs(target.parent_path().c_str(), &file_system) != 0) return {};
  const bool is_overlay = file_system.f_type == OVERLAYFS_SUPER_MAGIC;
  if (file_system.f_type != FUSE_SUPER_MAGIC && !is_overlay) return {};
  DCFS_RETURN_IF_ERROR(client.connect_file_system());
  std::string probe_path = target.string() + ".partial-XXXXXX";
  if (::stat(target.parent_path().c_str(), &directory) != 0 ||
      UniqueDescriptor(::mkostemp(probe_path.data(), O_CLOEXEC)).get() < 0 || ::stat(probe_path.c_str(), &probe) != 0)
    return make_system_error(errno, fmt::format("cannot create a file beside {}", target.string()));
  const Result<bool> is_inside = client.get_loop().run_task([&] {
    const uint32_t shard_count = client.get_cluster().get_map().get_shard_count();
    if (is_overlay) return has_inode(client.get_file_system(), shard_count, probe);
    return has_probe_file(client.get_file_system(), shard_count, directory.st_ino,
                          std::filesystem::path(probe_path).filename());
  });
  ::unlink(probe_path.c_str());
  DCFS_RETURN_IF_ERROR(
      is_inside.get_status().add_context(fmt::format("cannot tell whether {} is inside the cluster", path.string())));
  if (!*is_inside) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is inside the cluster, where it would be lost together with the metadata: choose another file system",
      path.string());
}

}  // namespace dcfs::recovery
