#include "placement/table_shape.h"

#include <algorithm>

#include "common/units.h"

namespace dcfs::placement {
namespace {

constexpr uint64_t kMaxMembershipsPerDrive = 1000;
constexpr uint64_t kMinMembershipsPerDrive = 64;
// Below a few pieces per membership, more groups add tasks to a rebuild without improving its balance.
constexpr uint64_t kMinBytesPerMembership = 4 * kMiB;
// A slot is rebuilt by one worker, so a group may hold only a small multiple of its share of a full cluster.
constexpr uint64_t kMaxSlotShareFactor = 2;
constexpr uint64_t kMinSlotCapBytes = 32 * kMiB;
constexpr uint32_t kServersPerShard = 6;
constexpr uint32_t kMaxAutomaticShardCount = 64;

}  // namespace

uint32_t get_group_width(uint32_t data_count, uint32_t parity_count, uint32_t domain_count) {
  const uint32_t usable_domain_count = domain_count - std::min(domain_count, parity_count);
  return std::max(parity_count + 1, std::min(data_count + parity_count, usable_domain_count));
}

uint64_t get_target_group_count(uint64_t drive_count, uint64_t total_capacity_bytes, uint32_t width) {
  const uint64_t membership_count =
      std::clamp(total_capacity_bytes / kMinBytesPerMembership, drive_count * kMinMembershipsPerDrive,
                 drive_count * kMaxMembershipsPerDrive);
  return membership_count / width;
}

uint64_t get_max_slot_bytes(uint64_t total_capacity_bytes, uint64_t membership_count) {
  return std::max(kMinSlotCapBytes,
                  kMaxSlotShareFactor * total_capacity_bytes / std::max<uint64_t>(1, membership_count));
}

uint32_t get_automatic_shard_count(uint32_t server_count) {
  return std::clamp(server_count / kServersPerShard, 1U, kMaxAutomaticShardCount);
}

}  // namespace dcfs::placement
