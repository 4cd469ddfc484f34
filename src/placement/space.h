#pragma once

#include <cstdint>
#include <span>

namespace dcfs::placement {

// Returns the fraction of each drive that clients may fill, so that the rest can take the pieces of the
// `loss_count` largest failure domains.
double get_fill_limit(std::span<const uint64_t> domain_capacities, uint32_t loss_count);

// Returns the raw bytes that fit in `domain_free_bytes` as stripes of `width` pieces in distinct domains.
uint64_t get_placeable_bytes(std::span<const uint64_t> domain_free_bytes, uint32_t width);

}  // namespace dcfs::placement
