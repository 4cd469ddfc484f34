#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "placement/rack_set.h"

namespace dcfs::placement {

// How full the survivors may be once the reserve is used. The rest absorbs uneven fill and compaction.
inline constexpr double kFillAfterRebuild = 0.93;
// A drive that is fuller takes no new stripes.
inline constexpr double kMaxWritableFill = 0.97;
// The upper bound on a size that was not measured. The sum of one for each shard does not overflow.
inline constexpr uint64_t kUnknownSize = uint64_t{1} << 52;

// The stripes that are stored in the groups of one width and parity count.
struct ShapeUsage {
  uint32_t width = 0;
  uint32_t parity_count = 0;
  double raw_bytes = 0;
  double data_bytes = 0;  // In data pieces.
};

// What a cluster may store, so that all of it still fits after the loss of as many failure domains as the code has
// parity pieces. A domain holds at most one piece of a stripe, so unequal survivors may hold more in narrower stripes.
// Restriping makes those when it must, so the best width counts. Sizes are in file bytes unless they are named raw.
// If `racks`, which has the same domains, limits the pieces per rack, all of it also fits without any one rack.
class SpaceBudget {
 public:
  SpaceBudget() = default;
  SpaceBudget(std::span<const uint64_t> domain_capacities, uint32_t data_count, uint32_t parity_count,
              const RackSet& racks = {})
      : SpaceBudget(domain_capacities, data_count, parity_count, parity_count, kFillAfterRebuild, racks) {}
  SpaceBudget(const RackSet& racks, uint32_t data_count, uint32_t parity_count)
      : SpaceBudget(racks.list_domain_capacities(), data_count, parity_count, racks) {}

  // True if `stored_raw_bytes`, with the growth of `shapes`, fit without the `loss_count` largest domains, in at most
  // `max_fill` of the others, and in stripes of at most `data_count` data pieces.
  static bool can_store(std::span<const uint64_t> domain_capacities, uint32_t data_count, uint32_t parity_count,
                        uint32_t loss_count, double max_fill, double stored_raw_bytes,
                        std::span<const ShapeUsage> shapes);

  double get_total_bytes() const { return total_bytes_; }
  // The width of new groups. Nothing narrows stripes because racks are unequal, so with a rack limit it is the best
  // one.
  uint32_t get_new_group_width() const { return new_group_width_; }
  // True if what it permits also fits without any one rack.
  bool reserves_rack() const { return reserves_rack_; }
  // The raw bytes that one domain can use, however large it is.
  uint64_t get_max_domain_raw_bytes() const { return max_domain_raw_bytes_; }
  // The fraction of that usable capacity which get_total_bytes() take.
  double get_fill_limit() const { return fill_limit_; }

  // Returns what may be added to `stored_raw_bytes`, or a negative number if they exceed the budget. The growth of
  // those in `shapes` by restriping is not free. Data pieces are at most `max_data_fraction` of the added stripes.
  double get_free_bytes(double stored_raw_bytes, std::span<const ShapeUsage> shapes,
                        double max_data_fraction = 1) const;
  // Returns what can be written to domains whose capacities in `free_space` are free, whatever the reserve.
  double get_writable_bytes(const RackSet& free_space) const;

 private:
  SpaceBudget(std::span<const uint64_t> domain_capacities, uint32_t data_count, uint32_t parity_count,
              uint32_t loss_count, double max_fill, const RackSet& racks);

  double get_data_fraction(uint32_t width) const { return 1 - static_cast<double>(parity_count_) / width; }
  double get_raw_growth(const ShapeUsage& shape, uint32_t width) const;

  uint32_t code_width_ = 0;
  uint32_t parity_count_ = 0;
  uint32_t group_width_ = 0;
  uint32_t new_group_width_ = 0;
  bool reserves_rack_ = false;
  bool reserves_narrowing_ = true;  // Of the stripes that are wider than `group_width_`.
  std::vector<double> raw_limits_;  // By stripe width, up to `group_width_`.
  double total_bytes_ = 0;
  uint64_t max_domain_raw_bytes_ = 0;
  double fill_limit_ = 0;
};

// Returns the raw bytes that fit in `domain_free_bytes` as stripes of `width` pieces in distinct domains.
uint64_t get_placeable_bytes(std::span<const uint64_t> domain_free_bytes, uint32_t width);

}  // namespace dcfs::placement
