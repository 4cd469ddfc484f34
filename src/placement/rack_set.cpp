#include "placement/rack_set.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>

#include "placement/table_shape.h"

namespace dcfs::placement {

uint32_t RackSet::count_domains() const {
  uint32_t domain_count = 0;
  for (const auto& [rack, domains] : racks_) domain_count += domains.size();
  return domain_count;
}

uint32_t RackSet::get_max_piece_count(uint32_t domain_count) const {
  return max_pieces_per_rack_ == 0 ? domain_count : std::min(max_pieces_per_rack_, domain_count);
}

uint32_t RackSet::get_max_width() const {
  uint32_t width = 0;
  for (const auto& [rack, domains] : racks_) width += get_max_piece_count(domains.size());
  return width;
}

// A rack takes fewer pieces only once it has lost its domains beyond the limit, so the worst losses are in the
// smallest.
uint32_t RackSet::get_max_width_after_losses(uint32_t loss_count) const {
  std::vector<uint32_t> rack_sizes;
  rack_sizes.reserve(racks_.size());
  for (const auto& [rack, domains] : racks_) rack_sizes.push_back(domains.size());
  std::ranges::sort(rack_sizes);
  uint32_t width = 0;
  for (const uint32_t size : rack_sizes) {
    const uint32_t lost_count = std::min(size, loss_count);
    loss_count -= lost_count;
    width += get_max_piece_count(size - lost_count);
  }
  return width;
}

uint32_t RackSet::get_max_width_without_rack() const {
  uint32_t lost_count = 0;
  for (const auto& [rack, domains] : racks_) lost_count = std::max(lost_count, get_max_piece_count(domains.size()));
  return get_max_width() - lost_count;
}

uint32_t RackSet::get_group_width(uint32_t data_count, uint32_t parity_count) const {
  const uint32_t width = placement::get_group_width(data_count, parity_count, count_domains());
  return max_pieces_per_rack_ == 0 ? width : std::clamp(get_max_width_without_rack(), parity_count + 1, width);
}

bool RackSet::can_spare_rack(uint32_t width) const {
  return max_pieces_per_rack_ > 0 && width <= get_max_width_without_rack();
}

uint64_t RackSet::sum_capacity(uint64_t rack) const {
  uint64_t total_bytes = 0;
  for (const auto& [domain, bytes] : racks_.at(rack)) total_bytes += bytes;
  return total_bytes;
}

std::vector<uint64_t> RackSet::list_domain_capacities() const {
  std::vector<uint64_t> capacities;
  for (const auto& [rack, domains] : racks_)
    std::ranges::copy(std::views::values(domains), std::back_inserter(capacities));
  return capacities;
}

// If each slot has `slot_bytes`, a domain takes at most one slot, and a rack at most its limit. Each iteration lowers
// `slot_bytes` to what the domains and racks below those bounds can hold of the remaining slots.
uint64_t RackSet::compute_placeable_bytes(uint32_t width, bool spares_rack) const {
  struct Share {
    uint64_t whole_slot_count = 0;
    uint64_t other_bytes = 0;
  };
  if (width == 0) return 0;
  uint64_t slot_bytes = 0;
  for (const uint64_t rack : std::views::keys(racks_)) slot_bytes += sum_capacity(rack);
  slot_bytes /= width;
  const auto get_bytes = [&](const Share& share) { return share.whole_slot_count * slot_bytes + share.other_bytes; };
  while (true) {
    Share total;
    Share largest;
    for (const auto& [rack, domains] : racks_) {
      Share share;
      for (const uint64_t bytes : std::views::values(domains)) {
        share.whole_slot_count += bytes >= slot_bytes;
        share.other_bytes += bytes >= slot_bytes ? 0 : bytes;
      }
      share = std::ranges::min(Share{get_max_piece_count(domains.size()), 0}, share, {}, get_bytes);
      total = {total.whole_slot_count + share.whole_slot_count, total.other_bytes + share.other_bytes};
      if (spares_rack) largest = std::ranges::max(largest, share, {}, get_bytes);
    }
    total = {total.whole_slot_count - largest.whole_slot_count, total.other_bytes - largest.other_bytes};
    if (get_bytes(total) >= width * slot_bytes) return width * slot_bytes;
    slot_bytes = total.other_bytes / (width - total.whole_slot_count);
  }
}

RackSet RackSet::exclude_largest_rack() const {
  if (racks_.empty()) return *this;
  return exclude_rack(
      std::ranges::max(std::views::keys(racks_), {}, [&](uint64_t rack) { return sum_capacity(rack); }));
}

RackSet RackSet::exclude_rack(uint64_t rack) const {
  RackSet survivors = *this;
  survivors.racks_.erase(rack);
  return survivors;
}

RackSet RackSet::exclude_largest_domains(uint32_t domain_count, uint32_t min_width) const {
  std::vector<std::tuple<uint64_t, uint64_t, uint64_t>> ranking;
  for (const auto& [rack, domains] : racks_) {
    for (const auto& [domain, bytes] : domains) ranking.emplace_back(bytes, rack, domain);
  }
  std::ranges::sort(ranking, std::greater{});
  RackSet survivors = *this;
  for (const auto& [bytes, rack, domain] : std::views::take(ranking, domain_count)) {
    survivors.racks_[rack].erase(domain);
    if (survivors.get_max_width() < min_width) survivors.add_capacity(rack, domain, bytes);
  }
  return survivors;
}

}  // namespace dcfs::placement
