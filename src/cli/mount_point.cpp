#include "cli/mount_point.h"

#include <mntent.h>

#include <memory>

namespace dcfs {
namespace {

Status check_not_mounted(const std::filesystem::path& canonical_path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"), ::endmntent);
  if (!table) return make_system_error(errno, "cannot read /proc/self/mounts");
  bool is_mounted = false;
  // The last entry for a directory hides the earlier ones.
  while (const mntent* entry = ::getmntent(table.get())) {
    if (canonical_path == entry->mnt_dir) is_mounted = std::string_view(entry->mnt_type).ends_with(".dcfs");
  }
  return is_mounted ? make_error(ErrorCode::kBusy, "dcfs is already mounted on {}", canonical_path.string()) : Status();
}

}  // namespace

Status check_mount_point(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return check_not_mounted(std::filesystem::canonical(path, error));
  if (error == std::errc::not_connected) {
    return make_error(
        ErrorCode::kBusy,
        "mount point {} has a mount whose process has ended; unmount it first, with `umount -l` or `fusermount3 -uz`",
        path.string());
  }
  return make_system_error(error ? error.value() : ENOTDIR, "mount point " + path.string());
}

}  // namespace dcfs
