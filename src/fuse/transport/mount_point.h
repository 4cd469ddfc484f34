#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

namespace dcfs::fuse {

// Where a file system was mounted. A lazy unmount or a later mount makes the path lead elsewhere.
class MountPoint {
 public:
  MountPoint() = default;
  // Call it just after mounting.
  explicit MountPoint(std::filesystem::path path) : path_(std::move(path)), device_(read_device()) {}
  MountPoint(std::filesystem::path path, dev_t device) : path_(std::move(path)), device_(device) {}

  const std::filesystem::path& get_path() const { return path_; }
  dev_t get_device() const { return device_; }
  // Sends no request to the file system.
  bool leads_to_mount() const { return device_ != 0 && read_device() == device_; }

 private:
  dev_t read_device() const {
    struct statx status{};
    if (::statx(AT_FDCWD, path_.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) != 0) return 0;
    return makedev(status.stx_dev_major, status.stx_dev_minor);
  }

  std::filesystem::path path_;
  dev_t device_ = 0;
};

}  // namespace dcfs::fuse
