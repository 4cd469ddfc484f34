#pragma once

#include <cstdint>

namespace dcfs::placement {

// Returns the width of new groups in a cluster of `domain_count` failure domains. They leave `parity_count` domains
// unused, to be rebuilt in. A small cluster gets fewer data pieces, but at least one, and never fewer parity pieces.
uint32_t get_group_width(uint32_t data_count, uint32_t parity_count, uint32_t domain_count);

// Returns the number of groups of `width` for `drive_count` drives with `total_capacity_bytes` between them.
uint64_t get_target_group_count(uint64_t drive_count, uint64_t total_capacity_bytes, uint32_t width);

// Returns the bytes per slot at which a group is closed, in a table of `membership_count` slots.
uint64_t get_max_slot_bytes(uint64_t total_capacity_bytes, uint64_t membership_count);

// Returns the number of metadata shards, unless a setting fixes it.
uint32_t get_automatic_shard_count(uint32_t server_count);

}  // namespace dcfs::placement
