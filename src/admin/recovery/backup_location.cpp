#include "admin/recovery/backup_location.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "admin/recovery/backup.h"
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
  // The backup itself reports a directory that does not exist.
  if (::statfs(target.parent_path().c_str(), &file_system) != 0 || file_system.f_type != FUSE_SUPER_MAGIC) return {};
  DCFS_RETURN_IF_ERROR(client.connect_file_system());
  std::string probe_path = target.string() + ".partial-XXXXXX";
  if (::stat(target.parent_path().c_str(), &directory) != 0 ||
      UniqueDescriptor(::mkostemp(probe_path.data(), O_CLOEXEC)).get() < 0)
    return make_system_error(errno, fmt::format("cannot create a file beside {}", target.string()));
  const Result<bool> is_inside = client.get_loop().run_task([&] {
    return has_probe_file(client.get_file_system(), client.get_cluster().get_map().get_shard_count(), directory.st_ino,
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
