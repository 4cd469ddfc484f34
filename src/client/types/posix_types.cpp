#include "client/types/posix_types.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "common/inode_number.h"

namespace dcfs {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint64_t kStatBlockSize = 512;
// Applications size their buffers by st_blksize. Each request has a fixed cost, which this amortizes.
constexpr blksize_t kPreferredIoSize = 512 * kKiB;
// The file system has no fixed number of inodes. Tools treat 0 free ones as an error.
constexpr uint64_t kReportedFreeInodeCount = uint64_t{1} << 32;

timespec convert_to_timespec(int64_t nanoseconds) {
  const int64_t fraction = nanoseconds % kNanosecondsPerSecond;
  const int64_t borrow = fraction < 0;
  return {.tv_sec = nanoseconds / kNanosecondsPerSecond - borrow, .tv_nsec = fraction + borrow * kNanosecondsPerSecond};
}

}  // namespace

struct stat make_stat(const proto::Attributes& attributes) {
  struct stat status{};
  status.st_ino = to_inode_number(attributes.inode_id());
  status.st_mode = attributes.mode();
  status.st_nlink = attributes.link_count();
  status.st_uid = attributes.user_id();
  status.st_gid = attributes.group_id();
  status.st_rdev = attributes.device_number();
  status.st_size = S_ISLNK(attributes.mode()) ? attributes.symlink_target().size() : attributes.size();
  status.st_blksize = kPreferredIoSize;
  status.st_blocks = divide_round_up(attributes.allocated_bytes(), kStatBlockSize);
  status.st_atim = convert_to_timespec(attributes.access_time_ns());
  status.st_mtim = convert_to_timespec(attributes.modification_time_ns());
  status.st_ctim = convert_to_timespec(attributes.change_time_ns());
  return status;
}

struct statvfs make_statvfs(const proto::GetCapacity::Response& capacity) {
  struct statvfs statistics{};
  statistics.f_bsize = statistics.f_frsize = kBlockSize;
  statistics.f_blocks = capacity.total_bytes() / kBlockSize;
  statistics.f_bfree = statistics.f_bavail = capacity.available_bytes() / kBlockSize;
  statistics.f_files = capacity.inode_count() + kReportedFreeInodeCount;
  statistics.f_ffree = statistics.f_favail = kReportedFreeInodeCount;
  statistics.f_namemax = NAME_MAX;
  return statistics;
}

int64_t convert_to_nanoseconds(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond + time.tv_nsec;
}

OpenFlags convert_open_flags(int flags) {
  OpenFlags result;
  result.is_writable = (flags & O_ACCMODE) != O_RDONLY;
  result.is_append = flags & O_APPEND;
  result.is_direct = flags & O_DIRECT;
  result.truncate = flags & O_TRUNC;
  return result;
}

int get_required_access(int flags) {
  const bool is_writing = (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC);
  return ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) | (is_writing ? W_OK : 0);
}

}  // namespace dcfs
