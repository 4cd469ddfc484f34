#include "drive/drive_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <mutex>
#include <random>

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

constexpr uint64_t kAllocationChunkSize = 128 * kMiB;

Result<uint64_t> count_missing_bytes(int descriptor, uint64_t size) {
  struct stat file{};
  if (fstat(descriptor, &file) != 0) return make_system_error(errno, "fstat");
  return size - std::min<uint64_t>(size, file.st_blocks * S_BLKSIZE);
}

Status check_free_space(int descriptor, uint64_t size, double min_free_fraction) {
  DCFS_ASSIGN_OR_RETURN(const uint64_t missing_bytes, count_missing_bytes(descriptor, size));
  struct statfs file_system{};
  if (fstatfs(descriptor, &file_system) != 0) return make_system_error(errno, "fstatfs");
  const uint64_t available_bytes = file_system.f_bavail * file_system.f_frsize;
  const uint64_t required_bytes = missing_bytes + min_free_fraction * file_system.f_blocks * file_system.f_frsize;
  // A file system without a size limit reports no blocks.
  if (file_system.f_blocks == 0 || available_bytes >= required_bytes) return {};
  return make_error(ErrorCode::kNoSpace, "its file system has {} free, and needs {}", format_size(available_bytes),
                    format_size(required_bytes));
}

// Device numbers are unique only within one run of one kernel.
uint64_t hash_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id.empty() ? std::random_device()() : std::hash<std::string>()(boot_id);
}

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

// A failed fallocate() keeps what it has allocated, and so can leave the file system full. Threads therefore take
// turns, and the free space is checked before each chunk, because other processes may allocate too.
Status allocate_file(int descriptor, uint64_t size, double min_free_fraction) {
  DCFS_ASSIGN_OR_RETURN(const uint64_t missing_bytes, count_missing_bytes(descriptor, size));
  if (missing_bytes == 0) return {};
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  for (uint64_t offset = 0; offset < size; offset += kAllocationChunkSize) {
    DCFS_RETURN_IF_ERROR(check_free_space(descriptor, size, min_free_fraction));
    const auto length = static_cast<off_t>(std::min(kAllocationChunkSize, size - offset));
    if (TEMP_FAILURE_RETRY(fallocate(descriptor, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), length)) != 0)
      return make_system_error(errno, "fallocate");
  }
  return {};
}

std::optional<SparseSpace> measure_file_space(int descriptor) {
  static const uint64_t kBootHash = hash_boot_id();
  struct stat file{};
  struct statfs file_system{};
  if (fstat(descriptor, &file) != 0 || fstatfs(descriptor, &file_system) != 0 || file_system.f_blocks == 0)
    return std::nullopt;
  return SparseSpace{kBootHash ^ file.st_dev, file_system.f_bavail * file_system.f_frsize,
                     static_cast<uint64_t>(file.st_blocks) * S_BLKSIZE};
}

}  // namespace dcfs::drive
