#include "client/read/read_ahead.h"

#include <gtest/gtest.h>

#include <random>

namespace dcfs::client {
namespace {

// Returns how far beyond the read its stream is now prefetched, or 0 if the read prefetched nothing.
uint64_t simulate_read(ReadAhead& read_ahead, uint64_t offset, bool had_to_wait, uint64_t capacity = kGiB) {
  const Range ahead = read_ahead.record_read({offset, offset + kMiB}, had_to_wait, capacity);
  if (ahead.is_empty()) return 0;
  read_ahead.record_prefetch(ahead.end);
  return ahead.end - offset - kMiB;
}

uint64_t measure_window(bool had_to_wait, uint64_t capacity) {
  ReadAhead read_ahead;
  uint64_t window = 0;
  for (uint64_t offset = 0; offset < 200 * kMiB; offset += kMiB) {
    window = std::max(window, simulate_read(read_ahead, offset, had_to_wait, capacity));
  }
  return window;
}

TEST(ReadAheadTest, TheWindowGrowsOnlyWhileTheReaderWaitsAndThereIsSpace) {
  EXPECT_GE(measure_window(true, kGiB), 64 * kMiB);
  EXPECT_EQ(measure_window(false, kGiB), 4 * kMiB);
  EXPECT_EQ(measure_window(true, 2 * kMiB), 2 * kMiB);
}

TEST(ReadAheadTest, OnlyContinuationsOfPrefetchedRangesAreStreams) {
  ReadAhead read_ahead;
  EXPECT_FALSE(read_ahead.is_streaming({0, kBlockSize}));
  simulate_read(read_ahead, 0, true);
  simulate_read(read_ahead, kGiB, true);
  EXPECT_TRUE(read_ahead.is_streaming({kMiB, 2 * kMiB}));
  EXPECT_FALSE(read_ahead.is_streaming({kGiB + kMiB, kGiB + 2 * kMiB}));
}

TEST(ReadAheadTest, InterleavedStreamsSurviveRandomReads) {
  std::mt19937_64 random(1);
  ReadAhead read_ahead;
  std::vector<uint64_t> windows(4);
  for (uint64_t offset = 0; offset < 100 * kMiB; offset += kMiB) {
    for (size_t index = 0; index < windows.size(); ++index) {
      windows[index] = std::max(windows[index], simulate_read(read_ahead, (index + 1) * kGiB + offset, true));
      EXPECT_EQ(simulate_read(read_ahead, 100 * kGiB + random() % kGiB * kMiB, true), 0);
    }
  }
  for (const uint64_t window : windows) EXPECT_GE(window, 32 * kMiB);
}

}  // namespace
}  // namespace dcfs::client
