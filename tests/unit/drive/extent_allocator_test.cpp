#include "drive/extent_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace dcfs::drive {
namespace {

TEST(ExtentAllocator, AllocatesNoBlockTwiceAndLeaksNone) {
  constexpr Extent kArea{100, 64 * 256};
  std::vector<int> use_counts(kArea.get_end_block());
  std::fill_n(use_counts.begin(), kArea.first_block, 1);
  const auto set_use_count = [&](const ExtentList& extents, int count) {
    for (const Extent& extent : extents) {
      ASSERT_LE(extent.get_end_block(), kArea.get_end_block());
      const auto blocks = std::span(use_counts).subspan(extent.first_block, extent.block_count);
      EXPECT_EQ(std::ranges::count(blocks, count), 0);
      std::ranges::fill(blocks, count);
    }
  };
  ExtentAllocator allocator;
  ASSERT_TRUE(allocator.initialize(kArea, {}).is_ok());
  std::mt19937 random(1);
  std::vector<ExtentList> allocations;
  for (int step = 0; step < 5000 || !allocations.empty(); ++step) {
    if (step < 5000 && allocations.size() < 60 && random() % 2 == 0) {
      allocations.push_back(*allocator.allocate(1 + random() % 260));
      set_use_count(allocations.back(), 1);
    } else if (!allocations.empty()) {
      std::swap(allocations[random() % allocations.size()], allocations.back());
      set_use_count(allocations.back(), 0);
      allocator.release(allocations.back());
      allocations.pop_back();
    }
  }
  EXPECT_EQ(allocator.get_free_block_count(), kArea.block_count);
}

}  // namespace
}  // namespace dcfs::drive
