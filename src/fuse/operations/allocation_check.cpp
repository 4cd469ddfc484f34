#include "fuse/operations/allocation_check.h"

#include "common/timeouts.h"

namespace dcfs::fuse {

Task<Status> check_allocation(FileSystem& file_system, InodeId inode, uint64_t offset, uint64_t length) {
  // Like a write, it waits for the space of a file that was just deleted.
  const TimePoint deadline = get_time() + timeouts::kSessionTerm + 1s;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::GetCapacity::Response capacity, co_await file_system.get_capacity());
    if (length <= capacity.available_bytes()) co_return Status();
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await file_system.get_attributes(inode));
    const uint64_t max_data_bytes =
        std::min({length, attributes.allocated_bytes(), attributes.size() - std::min(attributes.size(), offset)});
    if (length - max_data_bytes <= capacity.available_bytes()) co_return Status();
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kNoSpace, "cannot allocate {}: only {} are available",
                           format_size(length - max_data_bytes), format_size(capacity.available_bytes()));
    }
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

}  // namespace dcfs::fuse
