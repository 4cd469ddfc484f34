#pragma once

#include <cstdint>

namespace dcfs::placement {

// The failure domains that a group leaves unused, so that it can be rebuilt after as many losses.
inline constexpr uint32_t kSpareDomainCount = 2;

// Returns the width of new groups in a cluster of `domain_count` failure domains. A small cluster gets fewer data
// pieces, but at least one, and never fewer parity pieces.
uint32_t get_group_width(uint32_t data_count, uint32_t parity_count, uint32_t domain_count);

// Returns the number of groups of `width` for `drive_count` drives with `total_capacity_bytes` between them.
uint64_t get_target_group_count(uint64_t drive_count, uint64_t total_capacity_bytes, uint32_t width);

}  // namespace dcfs::placement
