#include "fuse/request.h"

#include <algorithm>
#include <climits>
#include <vector>

#include "common/units.h"

namespace dcfs::fuse {

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint64_t kStatBlockSize = 512;
// Applications size their buffers by st_blksize. Each request has a fixed cost, which this amortizes.
constexpr blksize_t kPreferredIoSize = 512 * kKiB;
constexpr double kNoCaching = 0;

timespec convert_to_timespec(int64_t nanoseconds) {
  const int64_t fraction = nanoseconds % kNanosecondsPerSecond;
  const int64_t borrow = fraction < 0;
  return {.tv_sec = nanoseconds / kNanosecondsPerSecond - borrow, .tv_nsec = fraction + borrow * kNanosecondsPerSecond};
}

struct stat make_stat(const proto::Attributes& attributes) {
  struct stat status{};
  status.st_ino = attributes.inode_id();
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

}  // namespace

Request::~Request() {
  if (!has_reply()) reply_errno(ENOTCONN);
}

bool Request::is_caller_in_group(gid_t group) const {
  if (get_caller().gid == group) return true;
  std::vector<gid_t> groups(NGROUPS_MAX);
  groups.resize(std::clamp(fuse_req_getgroups(request_, groups.size(), groups.data()), 0, NGROUPS_MAX));
  return std::ranges::find(groups, group) != groups.end();
}

void Request::reply_entry(const proto::Attributes& attributes) {
  const fuse_entry_param entry = make_entry(attributes);
  fuse_reply_entry(release(), &entry);
}

void Request::reply_attributes(const proto::Attributes& attributes) {
  const struct stat status = make_stat(attributes);
  fuse_reply_attr(release(), &status, kNoCaching);
}

void Request::reply_data(const BufferChain& data) {
  // The reply's header takes one segment.
  if (data.size() >= IOV_MAX) return reply_bytes(flatten_chain(data).get_string_view());
  std::vector<iovec> segments;
  segments.reserve(data.size());
  for (const Buffer& buffer : data) segments.push_back({buffer.data(), buffer.size()});
  fuse_reply_iov(release(), segments.data(), segments.size());
}

fuse_entry_param make_entry(const proto::Attributes& attributes) {
  // Inode ids are never reused, so they need no generation.
  return {.ino = attributes.inode_id(),
          .generation = 0,
          .attr = make_stat(attributes),
          .attr_timeout = kNoCaching,
          .entry_timeout = kNoCaching};
}

int64_t convert_to_nanoseconds(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond + time.tv_nsec;
}

}  // namespace dcfs::fuse
