#include "fuse/operations/allocation_check.h"

#include "client/metadata/metadata_client.h"
#include "common/timeouts.h"

namespace dcfs::fuse {
namespace {

Status check_space(uint64_t length, const proto::GetCapacity::Response& capacity, uint64_t free_quota) {
  if (length > capacity.available_bytes()) {
    return make_error(ErrorCode::kNoSpace, "cannot allocate {}: only {} are available", format_size(length),
                      format_size(capacity.available_bytes()));
  }
  if (length <= free_quota) return {};
  return make_error(ErrorCode::kQuotaExceeded, "cannot allocate {}: the volume is only {} below its byte limit",
                    format_size(length), format_size(free_quota));
}

// All uncommitted bytes of this client count as data in `range`.
Task<Result<uint64_t>> count_hole_bytes(FileSystem& file_system, InodeId inode, Range range) {
  client::MetadataClient& metadata = file_system.get_metadata_client();
  // In this order, a concurrent commit makes bytes count twice, and never not at all.
  DCFS_CO_ASSIGN_OR_RETURN(const auto committed, co_await metadata.get_attributes(inode, RemoteWrites::kIncluded));
  DCFS_CO_ASSIGN_OR_RETURN(const auto current, co_await file_system.get_attributes(inode));
  uint64_t data_bytes = current.allocated_bytes() - std::min(current.allocated_bytes(), committed.allocated_bytes());
  const Range existing{range.begin, std::clamp(current.size(), range.begin, range.end)};
  for (Range rest = existing; !rest.is_empty();) {
    DCFS_CO_ASSIGN_OR_RETURN(const client::ExtentSnapshot snapshot, co_await metadata.get_extents(inode, rest));
    snapshot.extents.visit(snapshot.range, [&](Range part, const auto&) { data_bytes += part.get_length(); });
    rest.begin = snapshot.range.end;
  }
  co_return range.get_length() - std::min(data_bytes, existing.get_length());
}

}  // namespace

Task<Status> check_allocation(FileSystem& file_system, InodeId inode, uint64_t offset, uint64_t length) {
  // Like a write, it waits for the space of a file that was just deleted.
  const TimePoint deadline = get_time() + timeouts::kSessionTerm + 1s;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::GetCapacity::Response capacity, co_await file_system.get_capacity());
    DCFS_CO_ASSIGN_OR_RETURN(const uint64_t free_quota, co_await file_system.get_free_quota(inode));
    if (check_space(length, capacity, free_quota).is_ok()) co_return Status();
    DCFS_CO_ASSIGN_OR_RETURN(const uint64_t hole_bytes,
                             co_await count_hole_bytes(file_system, inode, {offset, offset + length}));
    const Status status = check_space(hole_bytes, capacity, free_quota);
    if (status.is_ok() || get_time() >= deadline) co_return status;
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

}  // namespace dcfs::fuse
