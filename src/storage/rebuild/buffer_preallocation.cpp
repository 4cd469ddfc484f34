#include "storage/rebuild/buffer_preallocation.h"

#include <algorithm>

#include "common/buffer_pool.h"

namespace dcfs::storage {
namespace {

// A stripe in flight takes the pieces that the server fetches, and about as many that it supplies to others.
constexpr uint64_t kPiecesPerStripe = 16;
constexpr uint64_t kBaseStripeCount = 3;
constexpr uint64_t kMaxPreallocatedBytes = 512 * kMiB;
constexpr Duration kCheckInterval = 1s;
// After the grace period. It covers the rebuild of a full server.
constexpr Duration kBufferRetentionTime = 10min;

bool has_down_server(const ClusterMap& map) {
  return std::ranges::any_of(map.get_servers().get_records(), [](const auto& entry) {
    return entry.second.state() == proto::DOWN && entry.second.mode() != proto::MAINTENANCE;
  });
}

}  // namespace

Task<> preallocate_rebuild_buffers(ClusterClient& cluster, size_t drive_count) {
  const ClusterMap& map = cluster.get_map();
  while (true) {
    while (!has_down_server(map)) co_await cluster.wait_for_epoch(map.get_epoch() + 1, TimePoint::max());
    const uint64_t size = std::min(kMaxPreallocatedBytes,
                                   (kBaseStripeCount + drive_count) * kPiecesPerStripe * map.get_settings().piece_size);
    const std::shared_ptr<void> retention = retain_buffer_memory(size);
    co_await run_blocking([size] { populate_buffer_memory(size); });
    while (has_down_server(map)) co_await sleep_for(kCheckInterval);
    co_await sleep_for(kBufferRetentionTime);
  }
}

}  // namespace dcfs::storage
