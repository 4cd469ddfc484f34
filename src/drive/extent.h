#pragma once

#include <cstddef>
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

// An extent of a piece in 8 bytes, for lists of all pieces of a drive. The order is that of the first blocks.
struct PackedExtent {
  static constexpr int kCountBits = 24;

  explicit PackedExtent(Extent extent = {}) : bits(extent.first_block << kCountBits | extent.block_count) {}
  Extent unpack() const { return {bits >> kCountBits, bits % (uint64_t{1} << kCountBits)}; }
  bool operator<(const PackedExtent& other) const { return bits < other.bits; }

  uint64_t bits;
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
// Returns at most `max_count` ascending extents that cover `extents`, by including the smallest gaps.
ExtentList cover_extents(ExtentList extents, std::size_t max_count);
bool have_common_block(const ExtentList& left, const ExtentList& right);

}  // namespace dcfs::drive
