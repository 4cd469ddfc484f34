#pragma once

#include <cstdint>
#include <vector>

namespace dcfs::drive {

// A run of device blocks.
struct Extent {
  uint64_t first_block = 0;
  uint64_t block_count = 0;

  uint64_t get_end_block() const { return first_block + block_count; }
  bool operator==(const Extent&) const = default;
};

// The blocks of one object, in logical order.
using ExtentList = std::vector<Extent>;

uint64_t count_blocks(const ExtentList& extents);
// Returns the extents of `block_count` logical blocks from `block_index`.
ExtentList slice_extents(const ExtentList& extents, uint64_t block_index, uint64_t block_count);
// Appends `suffix`, and merges adjacent extents.
void append_extents(ExtentList& extents, const ExtentList& suffix);
// Joins the extents that follow each other within `max_gap_block_count` blocks, by including the gaps.
ExtentList fill_gaps(const ExtentList& extents, uint64_t max_gap_block_count);

}  // namespace dcfs::drive
