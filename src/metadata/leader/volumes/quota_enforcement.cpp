#include "metadata/leader/volumes/quota_enforcement.h"

#include "common/timeouts.h"
#include "metadata/state/extents.h"

namespace dcfs::metadata {
namespace {

constexpr Duration kRecallInterval = timeouts::kSessionRenewalInterval / 5;
// After checking this many leased files, the leader pauses for a multiple of the processor time that it took.
constexpr size_t kFilesPerSlice = 256;
constexpr int kSlicePauseFactor = 9;
// A file that was unlinked and is not open is purged within this time.
constexpr Duration kMaxPurgeWait = timeouts::kSessionTerm;
// A shard that is silent for longer has probably lost its quorum.
constexpr Duration kMaxFailoverWait = timeouts::kSessionTerm;
// Bounds the search for the first hole. A longer run of extents counts as ending there.
constexpr int kMaxScannedExtentCount = 4096;

enum class Resources : uint8_t { kBytes, kBytesAndInodes };

// The root's shard sends this one its shares before it answers.
Task<Result<proto::ListVolumes::Response>> request_shares(Leadership& leadership, VolumeId volume_id) {
  proto::ListVolumes::Request request;
  request.set_with_usage(true);
  request.set_volume_id(volume_id);
  auto response = co_await call_shard_leader<proto::ListVolumes>(leadership.cluster, kRootShard, std::move(request),
                                                                 timeouts::kPeerCallTimeout);
  // An outage of the root's shard delays only the first requests.
  if (!leadership.volumes.shares) leadership.volumes.shares.emplace();
  co_return response;
}

Task<Status> check_limits(Leadership& leadership, VolumeId volume_id, Resources resources) {
  const VolumeTable& volumes = leadership.volumes;
  const auto lacks_inodes = [&] {
    return resources == Resources::kBytesAndInodes && volumes.has_reached_inode_limit(volume_id);
  };
  const auto is_full = [&] { return lacks_inodes() || volumes.has_reached_byte_limit(volume_id); };
  if (volume_id == 0 || (volumes.shares && !is_full())) co_return Status();
  const TimePoint failover_deadline = get_time() + kMaxFailoverWait;
  for (TimePoint deadline = get_time() + kMaxPurgeWait;; co_await sleep_for(timeouts::kRetryDelay)) {
    const auto response = co_await request_shares(leadership, volume_id);
    if (!is_full()) co_return Status();
    // The last known usage of a silent shard may predate a deletion, which only its next leader purges.
    if ((!response.is_ok() || !response->silent_shard_ids().empty()) && get_time() < failover_deadline) {
      deadline = get_time() + kMaxPurgeWait;
      continue;
    }
    const auto* volume = response.is_ok() && !response->volumes().empty() ? &response->volumes(0) : nullptr;
    const bool awaits_purge = volume != nullptr && !lacks_inodes() &&
                              std::cmp_less(volume->usage().file_bytes(), volume->record().settings().byte_limit());
    // A client delays all purges while its creation is pending, so the first write waits instead.
    if (awaits_purge && resources == Resources::kBytesAndInodes) co_return Status();
    if (awaits_purge && get_time() < deadline) continue;
    co_return make_error(ErrorCode::kQuotaExceeded, "volume {} has reached its {} limit",
                         volume != nullptr ? volume->record().name() : std::to_string(volume_id),
                         lacks_inodes() ? "inode" : "byte");
  }
}

// Returns the start of the first block from `offset` on that has no data, or an earlier block boundary.
uint64_t find_unallocated_block(const KeyValueReader& state, const proto::InodeRecord& inode, uint64_t offset) {
  const proto::Attributes& attributes = inode.attributes();
  uint64_t end = align_down(offset, kBlockSize);
  if (attributes.allocated_bytes() == attributes.size()) return std::max(end, align_up(attributes.size(), kBlockSize));
  int extent_count = 0;
  visit_extents(state, inode, {end, kUnboundedEnd}, [&](const proto::Extent& extent) {
    const Range blocks = Range::from_proto(extent).expand_to_blocks();
    if (blocks.begin > end) return false;
    end = blocks.end;
    return ++extent_count < kMaxScannedExtentCount;
  });
  return end;
}

bool has_full_volume(const VolumeTable& volumes) {
  return volumes.shares && std::any_of(volumes.shares->begin(), volumes.shares->end(),
                                       [&](const auto& entry) { return volumes.has_reached_byte_limit(entry.first); });
}

}  // namespace

Task<Status> check_creation_quota(Leadership& leadership, VolumeId volume_id) {
  return check_limits(leadership, volume_id, Resources::kBytesAndInodes);
}

Task<Status> check_size_quota(Leadership& leadership, const proto::SetAttributes::Request& request) {
  const uint64_t new_size = std::max(request.size(), request.minimum_size());
  if (new_size == 0) co_return Status();
  const auto inode = read_regular_file(leadership.get_state(), request.inode_id());
  if (!inode.is_ok() || new_size <= inode->attributes().size()) co_return Status();
  co_return co_await check_limits(leadership, inode->attributes().volume_id(), Resources::kBytes);
}

Task<Status> check_lease_quota(Leadership& leadership, const proto::AcquireWriteLease::Request& request) {
  if (leadership.volumes.shares && request.range().end() <= get_max_lease_end(leadership, request)) co_return Status();
  const auto inode = read_regular_file(leadership.get_state(), request.inode_id());
  if (!inode.is_ok()) co_return Status();
  const Status status = co_await check_limits(leadership, inode->attributes().volume_id(), Resources::kBytes);
  co_return request.range().end() <= get_max_lease_end(leadership, request) ? Status() : status;
}

uint64_t get_max_lease_end(const Leadership& leadership, const proto::AcquireWriteLease::Request& request) {
  if (!leadership.volumes.shares || leadership.volumes.shares->empty()) return kUnboundedEnd;
  const auto inode = read_regular_file(leadership.get_state(), request.inode_id());
  if (!inode.is_ok() || !leadership.volumes.has_reached_byte_limit(inode->attributes().volume_id())) {
    return kUnboundedEnd;
  }
  const Range range = Range::from_proto(request.range()).expand_to_blocks();
  if (request.purpose() == proto::AcquireWriteLease::READING) return range.end;
  const uint64_t end = find_unallocated_block(leadership.get_state(), *inode, range.begin);
  const bool is_mapped_tail =
      request.purpose() == proto::AcquireWriteLease::MAPPING && end >= inode->attributes().size();
  return is_mapped_tail ? kUnboundedEnd : end;
}

// A file's leases are recalled once, and again whenever it has grown. Those granted since cover only allocated blocks.
Task<> recall_leases_over_quota(Leadership& leadership) {
  const Executor& executor = Executor::get_current();
  std::map<InodeId, uint64_t> recalled_files;  // Their allocated bytes at the recall.
  while (true) {
    co_await sleep_for(kRecallInterval);
    const std::map<InodeId, uint64_t> earlier_files = std::exchange(recalled_files, {});
    if (!has_full_volume(leadership.volumes)) continue;
    Duration start_cpu_time = executor.get_cpu_time();
    size_t file_count = 0;
    for (const InodeId inode_id : leadership.write_leases.list_inodes()) {
      if (++file_count % kFilesPerSlice == 0) {
        co_await sleep_for(kSlicePauseFactor * (executor.get_cpu_time() - start_cpu_time));
        start_cpu_time = executor.get_cpu_time();
      }
      const auto inode = read_inode(leadership.get_state(), inode_id);
      if (!inode.is_ok() || !leadership.volumes.has_reached_byte_limit(inode->attributes().volume_id())) continue;
      const uint64_t allocated_bytes = recalled_files[inode_id] = inode->attributes().allocated_bytes();
      if (!earlier_files.contains(inode_id) || allocated_bytes > earlier_files.at(inode_id)) {
        leadership.write_leases.request_release(inode_id);
      }
    }
  }
}

}  // namespace dcfs::metadata
