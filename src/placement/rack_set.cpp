#include "placement/rack_set.h"

#include <algorithm>
#include <ranges>

#include "placement/table_shape.h"

namespace dcfs::placement {

uint32_t RackSet::count_domains() const {
  uint32_t domain_count = 0;
  for (const auto& [rack, domains] : racks_) domain_count += domains.size();
  return domain_count;
}

uint32_t RackSet::get_max_piece_count(const DomainCapacities& rack) const {
  return max_pieces_per_rack_ == 0 ? rack.size() : std::min<size_t>(max_pieces_per_rack_, rack.size());
}

uint32_t RackSet::get_max_width() const {
  uint32_t width = 0;
  for (const auto& [rack, domains] : racks_) width += get_max_piece_count(domains);
  return width;
}

uint32_t RackSet::get_max_width_without_rack() const {
  uint32_t lost_count = 0;
  for (const auto& [rack, domains] : racks_) lost_count = std::max(lost_count, get_max_piece_count(domains));
  return get_max_width() - lost_count;
}

uint32_t RackSet::get_usable_width(uint32_t parity_count) const {
  return std::min(count_domains(), std::max(get_max_width(), parity_count + 1));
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

std::vector<uint64_t> RackSet::list_piece_capacities() const {
  std::vector<uint64_t> capacities;
  for (const auto& [rack, domains] : racks_)
    capacities.insert(capacities.end(), max_pieces_per_rack_, sum_capacity(rack) / max_pieces_per_rack_);
  return capacities;
}

RackSet RackSet::exclude_largest_rack() const {
  RackSet survivors = *this;
  if (racks_.empty()) return survivors;
  survivors.racks_.erase(
      std::ranges::max(std::views::keys(racks_), {}, [&](uint64_t rack) { return sum_capacity(rack); }));
  return survivors;
}

}  // namespace dcfs::placement
