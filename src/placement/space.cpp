#include "placement/space.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>
#include <vector>

#include "placement/table_shape.h"

namespace dcfs::placement {
namespace {

std::vector<uint64_t> sort_descending(std::span<const uint64_t> values) {
  std::vector<uint64_t> sorted(values.begin(), values.end());
  std::ranges::sort(sorted, std::greater{});
  return sorted;
}

// Too few domains for a stripe are an outage, which must not look like a lack of space.
uint32_t clamp_width(uint32_t width, std::span<const uint64_t> domains) {
  return std::min<size_t>(width, domains.size());
}

}  // namespace

SpaceBudget::SpaceBudget(std::span<const uint64_t> domain_capacities, uint32_t data_count, uint32_t parity_count,
                         uint32_t loss_count, double max_fill, const RackSet& racks)
    : code_width_(data_count + parity_count),
      parity_count_(parity_count),
      group_width_(get_group_width(data_count, parity_count, domain_capacities.size() + parity_count - loss_count)),
      raw_limits_(group_width_ + 1) {
  const uint32_t rack_width = racks.get_group_width(data_count, parity_count);
  reserves_rack_ = racks.can_spare_rack(rack_width);
  if (reserves_rack_) group_width_ = rack_width;
  // Racks that can spare none still bound the width. An empty `racks` has a maximum width of 0.
  if (racks.get_max_width() > parity_count) group_width_ = std::min(group_width_, racks.get_max_width());
  new_group_width_ = rack_width;
  // Less capacity never holds more, so the worst loss is that of the largest domains. No reserve helps against a loss
  // that leaves too few for the narrowest stripe.
  const std::vector<uint64_t> sorted = sort_descending(domain_capacities);
  const uint32_t domain_count = sorted.size();
  const uint32_t survivor_count =
      std::max(domain_count - std::min(domain_count, loss_count), std::min(domain_count, parity_count + 1));
  const auto survivors = std::span(sorted).last(survivor_count);
  // A cluster that has shrunk reserves no space for narrowing its stripes to fewer domains than its metadata needs.
  reserves_narrowing_ = survivor_count > 2 * parity_count;
  for (uint32_t width = parity_count + 1; width <= group_width_; ++width) {
    uint64_t survivor_bytes = get_placeable_bytes(survivors, clamp_width(width, survivors));
    if (reserves_rack_) survivor_bytes = std::min(survivor_bytes, racks.get_placeable_bytes_without_rack(width));
    raw_limits_[width] = max_fill * survivor_bytes;
    if (raw_limits_[width] * get_data_fraction(width) <= total_bytes_) continue;
    total_bytes_ = raw_limits_[width] * get_data_fraction(width);
    if (reserves_rack_) new_group_width_ = width;
    const uint64_t usable_raw_bytes =
        reserves_rack_ ? racks.get_placeable_bytes(width) : get_placeable_bytes(sorted, clamp_width(width, sorted));
    max_domain_raw_bytes_ = usable_raw_bytes / clamp_width(width, sorted);
    fill_limit_ = raw_limits_[width] / usable_raw_bytes;
  }
}

bool SpaceBudget::can_store(std::span<const uint64_t> domain_capacities, uint32_t data_count, uint32_t parity_count,
                            uint32_t loss_count, double max_fill, double stored_raw_bytes,
                            std::span<const ShapeUsage> shapes) {
  if (domain_capacities.size() <= loss_count + parity_count) return false;
  SpaceBudget budget(domain_capacities, data_count, parity_count, loss_count, max_fill, /*racks=*/{});
  budget.reserves_narrowing_ = true;
  return budget.get_free_bytes(stored_raw_bytes, shapes) >= 0;
}

double SpaceBudget::get_free_bytes(double stored_raw_bytes, std::span<const ShapeUsage> shapes,
                                   double max_data_fraction) const {
  double free_bytes = std::numeric_limits<double>::lowest();
  for (uint32_t width = parity_count_ + 1; width <= group_width_; ++width) {
    double free_raw_bytes = raw_limits_[width] - stored_raw_bytes;
    for (const ShapeUsage& shape : shapes) free_raw_bytes -= get_raw_growth(shape, width);
    free_bytes = std::max(free_bytes, free_raw_bytes * std::min(get_data_fraction(width), max_data_fraction));
  }
  return free_bytes;
}

// An upper bound, because short stripes do not get narrower.
double SpaceBudget::get_raw_growth(const ShapeUsage& shape, uint32_t width) const {
  uint32_t old_data_count = shape.width - shape.parity_count;
  if (!reserves_narrowing_ && shape.parity_count == parity_count_ && shape.width <= code_width_) {
    old_data_count = std::min(old_data_count, group_width_ - parity_count_);
  }
  const double bytes_per_parity_piece =
      (shape.raw_bytes - shape.data_bytes) / shape.parity_count +
      shape.data_bytes * std::max(0.0, 1.0 / (width - parity_count_) - 1.0 / old_data_count);
  return std::max(0.0, shape.data_bytes + parity_count_ * bytes_per_parity_piece - shape.raw_bytes);
}

double SpaceBudget::get_writable_bytes(const RackSet& free_space) const {
  double writable_bytes = 0;
  const uint32_t max_width = free_space.get_max_width();
  for (uint32_t width = parity_count_ + 1; width <= std::clamp(max_width, parity_count_ + 1, group_width_); ++width) {
    const uint64_t raw_bytes = free_space.get_placeable_bytes(std::min(width, max_width));
    writable_bytes = std::max(writable_bytes, raw_bytes * get_data_fraction(width));
  }
  return writable_bytes;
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
