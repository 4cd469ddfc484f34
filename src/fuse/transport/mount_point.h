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
  explicit MountPoint(std::filesystem::path path)
      : path_(std::move(path)), device_(read_device(AT_FDCWD, path_.c_str())) {}
  MountPoint(std::filesystem::path path, dev_t device) : path_(std::move(path)), device_(device) {}

  const std::filesystem::path& get_path() const { return path_; }
  dev_t get_device() const { return device_; }
  // Neither sends a request to the file system.
  bool leads_to_mount() const { return device_ != 0 && read_device(AT_FDCWD, path_.c_str()) == device_; }
  bool contains(int descriptor) const { return device_ != 0 && read_device(descriptor, "") == device_; }

 private:
  static dev_t read_device(int directory, const char* path) {
    struct statx status{};
    if (::statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) != 0) return 0;
    return makedev(status.stx_dev_major, status.stx_dev_minor);
  }

  std::filesystem::path path_;
  dev_t device_ = 0;
};

}  // namespace dcfs::fuse
