#include "drive/drive_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/units.h"

namespace dcfs::drive {
namespace {

struct FileSystemType {
  uint32_t magic_number;
  std::string_view name;
};

constexpr auto kRefusedTypes = std::to_array<FileSystemType>({{FUSE_SUPER_MAGIC, "FUSE"},
                                                              {NFS_SUPER_MAGIC, "NFS"},
                                                              {CIFS_SUPER_MAGIC, "SMB"},
                                                              {SMB2_SUPER_MAGIC, "SMB"},
                                                              {CEPH_SUPER_MAGIC, "CephFS"},
                                                              {AFS_SUPER_MAGIC, "AFS"},
                                                              {AFS_FS_MAGIC, "AFS"},
                                                              {0x0BD00BD0, "Lustre"},
                                                              {0x47504653, "GPFS"}});

}  // namespace

Status check_file_system_type(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_block_file(path, error)) return {};
  struct statfs file_system{};
  // If neither exists, opening the drive reports that.
  if (statfs(path.c_str(), &file_system) != 0 &&
      statfs(std::filesystem::absolute(path, error).parent_path().c_str(), &file_system) != 0) {
    return {};
  }
  const auto* type =
      std::ranges::find(kRefusedTypes, static_cast<uint32_t>(file_system.f_type), &FileSystemType::magic_number);
  if (type == kRefusedTypes.end()) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the drive {} is on a file system of type {}, whose hang would stop the whole server; move it to a local "
      "file system, or attach it to a loop device",
      path.native(), type->name);
}

Status allocate_file(int descriptor, uint64_t size, double min_free_fraction) {
  struct stat file{};
  struct statfs file_system{};
  if (fstat(descriptor, &file) != 0 || fstatfs(descriptor, &file_system) != 0) return make_system_error(errno, "stat");
  const uint64_t missing_bytes = size - std::min<uint64_t>(size, file.st_blocks * S_BLKSIZE);
  if (missing_bytes == 0) return {};
  // A failed fallocate() can leave the file system full. One without a size limit reports no blocks.
  const uint64_t available_bytes = file_system.f_bavail * file_system.f_frsize;
  const uint64_t required_bytes = missing_bytes + min_free_fraction * file_system.f_blocks * file_system.f_frsize;
  if (file_system.f_blocks > 0 && available_bytes < required_bytes) {
    return make_error(ErrorCode::kNoSpace, "its file system has {} free, and needs {}", format_size(available_bytes),
                      format_size(required_bytes));
  }
  if (TEMP_FAILURE_RETRY(fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size))) == 0) return {};
  return make_system_error(errno, "fallocate");
}

}  // namespace dcfs::drive
