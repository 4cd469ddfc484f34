#include "fuse/operations/allocation_check.h"

#include "common/timeouts.h"

namespace dcfs::fuse {
namespace {

// `statistics` are those of the file's volume.
Status check_space(uint64_t length, const proto::GetCapacity::Response& capacity, const struct statvfs& statistics) {
  if (length > capacity.available_bytes()) {
    return make_error(ErrorCode::kNoSpace, "cannot allocate {}: only {} are available", format_size(length),
                      format_size(capacity.available_bytes()));
  }
  if (length / statistics.f_frsize <= statistics.f_bfree) return {};
  return make_error(ErrorCode::kQuotaExceeded, "cannot allocate {}: the volume is only {} below its byte limit",
                    format_size(length), format_size(statistics.f_bfree * statistics.f_frsize));
}

}  // namespace

Task<Status> check_allocation(FileSystem& file_system, InodeId inode, uint64_t offset, uint64_t length) {
  // Like a write, it waits for the space of a file that was just deleted.
  const TimePoint deadline = get_time() + timeouts::kSessionTerm + 1s;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::GetCapacity::Response capacity, co_await file_system.get_capacity());
    DCFS_CO_ASSIGN_OR_RETURN(const struct statvfs statistics, co_await file_system.get_statistics(inode));
    if (check_space(length, capacity, statistics).is_ok()) co_return Status();
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await file_system.get_attributes(inode));
    const uint64_t max_data_bytes =
        std::min({length, attributes.allocated_bytes(), attributes.size() - std::min(attributes.size(), offset)});
    const Status status = check_space(length - max_data_bytes, capacity, statistics);
    if (status.is_ok() || get_time() >= deadline) co_return status;
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

}  // namespace dcfs::fuse
