#include "drive/extent.h"

#include <algorithm>
#include <ranges>

#include "common/check.h"

namespace dcfs::drive {

uint64_t count_blocks(const ExtentList& extents) {
  uint64_t block_count = 0;
  for (const Extent& extent : extents) block_count += extent.block_count;
  return block_count;
}

ExtentList slice_extents(const ExtentList& extents, uint64_t block_index, uint64_t block_count) {
  ExtentList slice;
  for (const Extent& extent : extents) {
    const uint64_t skipped_count = std::min(block_index, extent.block_count);
    const uint64_t taken_count = std::min(block_count, extent.block_count - skipped_count);
    if (taken_count > 0) slice.push_back({extent.first_block + skipped_count, taken_count});
    block_index -= skipped_count;
    block_count -= taken_count;
  }
  DCFS_CHECK(block_count == 0);
  return slice;
}

void append_extents(ExtentList& extents, const ExtentList& suffix) {
  for (const Extent& extent : suffix) {
    if (!extents.empty() && extents.back().get_end_block() == extent.first_block) {
      extents.back().block_count += extent.block_count;
    } else {
      extents.push_back(extent);
    }
  }
}

ExtentList fill_gaps(const ExtentList& extents, uint64_t max_gap_block_count) {
  ExtentList spans;
  for (const Extent& extent : extents) {
    if (!spans.empty() && extent.first_block >= spans.back().get_end_block() &&
        extent.first_block - spans.back().get_end_block() <= max_gap_block_count) {
      spans.back().block_count = extent.get_end_block() - spans.back().first_block;
    } else {
      spans.push_back(extent);
    }
  }
  return spans;
}

ExtentList cover_extents(ExtentList extents, size_t max_count) {
  std::ranges::sort(extents, {}, &Extent::first_block);
  while (extents.size() > 1) {
    const auto get_gap = [&](size_t index) {
      return static_cast<int64_t>(extents[index].first_block - extents[index - 1].get_end_block());
    };
    const size_t index = std::ranges::min(std::views::iota(size_t{1}, extents.size()), {}, get_gap);
    if (get_gap(index) > 0 && extents.size() <= max_count) break;
    Extent& previous = extents[index - 1];
    previous.block_count = std::max(previous.block_count, extents[index].get_end_block() - previous.first_block);
    extents.erase(extents.begin() + static_cast<ptrdiff_t>(index));
  }
  return extents;
}

bool have_common_block(const ExtentList& left, const ExtentList& right) {
  return std::ranges::any_of(left, [&](const Extent& extent) {
    return std::ranges::any_of(right, [&](const Extent& other) {
      return extent.first_block < other.get_end_block() && other.first_block < extent.get_end_block();
    });
  });
}

}  // namespace dcfs::drive
