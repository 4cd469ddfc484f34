#include "placement/space.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace dcfs::placement {
namespace {

// How full the survivors are after the reserve is used. The rest absorbs uneven fill and compaction.
constexpr double kFillAfterRebuild = 0.93;
// Applies when the largest domains are most of the cluster, so that no reserve could rebuild them.
constexpr double kMinFillLimit = 0.5;

std::vector<uint64_t> sort_descending(std::span<const uint64_t> values) {
  std::vector<uint64_t> sorted(values.begin(), values.end());
  std::ranges::sort(sorted, std::greater{});
  return sorted;
}

}  // namespace

double get_fill_limit(std::span<const uint64_t> domain_capacities, uint32_t loss_count) {
  if (domain_capacities.size() <= loss_count) return kMinFillLimit;
  const std::vector<uint64_t> sorted = sort_descending(domain_capacities);
  const double total_bytes = std::accumulate(sorted.begin(), sorted.end(), 0.0);
  const double surviving_bytes = std::accumulate(sorted.begin() + loss_count, sorted.end(), 0.0);
  return std::max(kMinFillLimit, kFillAfterRebuild * surviving_bytes / std::max(1.0, total_bytes));
}

uint64_t get_placeable_bytes(std::span<const uint64_t> domain_free_bytes, uint32_t width) {
  if (width == 0 || domain_free_bytes.size() < width) return 0;
  // A domain takes at most one piece of each stripe. So the k emptiest take at most k, and the others the rest.
  const std::vector<uint64_t> sorted = sort_descending(domain_free_bytes);
  uint64_t other_bytes = std::accumulate(sorted.begin(), sorted.end(), uint64_t{0});
  uint64_t slot_bytes = other_bytes;
  for (uint32_t index = 0; index < width; ++index) {
    slot_bytes = std::min(slot_bytes, other_bytes / (width - index));
    other_bytes -= sorted[index];
  }
  return slot_bytes * width;
}

}  // namespace dcfs::placement
