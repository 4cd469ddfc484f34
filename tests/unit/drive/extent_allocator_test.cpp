#include "drive/extent_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace dcfs::drive {
namespace {

TEST(ExtentAllocator, DiscardsEveryFreedChunkAndNeverAnAllocatedBlock) {
  enum class State { kClean, kAllocated, kFreed, kDiscarding };
  constexpr Extent kArea{100, 64 * 256};
  std::vector<State> states(kArea.get_end_block());
  const auto change_states = [&](Extent extent, State forbidden_state, State new_state) {
    const auto blocks = std::span(states).subspan(extent.first_block, extent.block_count);
    EXPECT_EQ(std::ranges::count(blocks, forbidden_state), 0);
    std::ranges::fill(blocks, new_state);
  };
  change_states({0, kArea.first_block}, State::kFreed, State::kAllocated);
  ExtentAllocator allocator;
  ASSERT_TRUE(allocator.initialize(kArea, {}).is_ok());
  std::optional<Extent> discard;
  const auto start_next_discard = [&] {
    if (discard) {
      change_states(*discard, State::kAllocated, State::kClean);
      allocator.end_discard();
    }
    discard = allocator.begin_discard();
    if (discard) change_states(*discard, State::kAllocated, State::kDiscarding);
  };

  std::mt19937 random(1);
  std::vector<ExtentList> allocations;
  for (int step = 0; step < 5000 || !allocations.empty(); ++step) {
    if (step < 5000 && allocations.size() < 60 && random() % 2 == 0) {
      allocations.push_back(*allocator.allocate(1 + random() % 260));
      for (const Extent& extent : allocations.back()) change_states(extent, State::kDiscarding, State::kAllocated);
    } else if (!allocations.empty()) {
      std::swap(allocations[random() % allocations.size()], allocations.back());
      for (const Extent& extent : allocations.back()) change_states(extent, State::kDiscarding, State::kFreed);
      allocator.release(allocations.back());
      allocations.pop_back();
    }
    if (step % 5 == 0) start_next_discard();
  }
  EXPECT_EQ(allocator.get_free_block_count(), kArea.block_count);
  do start_next_discard();
  while (discard);
  // The area starts and ends in the middle of a chunk.
  EXPECT_EQ(std::count(states.begin() + 256, states.begin() + 64 * 256, State::kFreed), 0);
}

}  // namespace
}  // namespace dcfs::drive
