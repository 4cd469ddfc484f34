#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace dcfs::placement {

// Failure domains by rack, and the stripes that fit in them with one piece per domain and at most
// `max_pieces_per_rack` per rack. If that limit is 0, only the domains count.
class RackSet {
 public:
  RackSet() = default;
  explicit RackSet(uint32_t max_pieces_per_rack) : max_pieces_per_rack_(max_pieces_per_rack) {}

  void add_capacity(uint64_t rack, uint64_t domain, uint64_t bytes) { racks_[rack][domain] += bytes; }

  uint32_t count_domains() const;
  // Returns the width of the widest stripe that obeys the limit.
  uint32_t get_max_width() const;
  // Returns the minimum of that over the losses of any `loss_count` domains.
  uint32_t get_max_width_after_losses(uint32_t loss_count) const;
  // Like the free function of that name, but the groups also fit without any one rack.
  uint32_t get_group_width(uint32_t data_count, uint32_t parity_count) const;
  // True if there is a limit, and stripes of `width` pieces can obey it without any one rack.
  bool can_spare_rack(uint32_t width) const;

  std::vector<uint64_t> list_domain_capacities() const;
  // Returns the raw bytes that fit as stripes of `width` pieces which obey the limit.
  uint64_t get_placeable_bytes(uint32_t width) const { return compute_placeable_bytes(width, /*spares_rack=*/false); }
  // Returns the minimum of that over the losses of each one rack.
  uint64_t get_placeable_bytes_without_rack(uint32_t width) const {
    return compute_placeable_bytes(width, /*spares_rack=*/true);
  }
  // Returns a copy without the rack that has the most capacity.
  RackSet exclude_largest_rack() const;
  RackSet exclude_rack(uint64_t rack) const;
  // Returns a copy without the `domain_count` largest domains, or without fewer so that `min_width` pieces still fit.
  RackSet exclude_largest_domains(uint32_t domain_count, uint32_t min_width) const;

 private:
  using DomainCapacities = std::map<uint64_t, uint64_t>;

  uint64_t compute_placeable_bytes(uint32_t width, bool spares_rack) const;
  uint64_t sum_capacity(uint64_t rack) const;
  uint32_t get_max_piece_count(uint32_t domain_count) const;
  uint32_t get_max_width_without_rack() const;

  uint32_t max_pieces_per_rack_ = 0;
  std::map<uint64_t, DomainCapacities> racks_;
};

}  // namespace dcfs::placement
