#include <gtest/gtest.h>

#include <random>

#include "client/types/interval_map.h"

namespace dcfs::client {
namespace {

constexpr uint64_t kSize = 64;

Range draw_range(std::mt19937_64& random) {
  const uint64_t begin = random() % kSize;
  return {begin, std::min(kSize, begin + random() % 12)};
}

TEST(RangeSetTest, MatchesABitmap) {
  std::mt19937_64 random(1);
  RangeSet set;
  std::vector<bool> model(kSize);
  for (int step = 0; step < 20000; ++step) {
    const Range range = draw_range(random);
    const bool is_added = random() % 2 == 0;
    is_added ? set.add(range) : set.remove(range);
    std::fill(model.begin() + range.begin, model.begin() + range.end, is_added);

    const Range query = draw_range(random);
    const uint64_t count = std::count(model.begin() + query.begin, model.begin() + query.end, true);
    ASSERT_EQ(set.overlaps(query), count > 0);
    ASSERT_EQ(set.covers(query), count == query.get_length());
  }
}

// Stands for the consecutive numbers from `first`.
struct Sequence {
  uint64_t first = 0;

  Sequence slice(uint64_t offset, uint64_t /*length*/) const { return {first + offset}; }
};

TEST(IntervalMapTest, MatchesAnArray) {
  std::mt19937_64 random(1);
  IntervalMap<Sequence> map;
  std::vector<uint64_t> model(kSize);
  for (uint64_t step = 1; step < 20000; ++step) {
    const Range range = draw_range(random);
    const bool is_assigned = random() % 3 > 0;
    is_assigned ? map.assign(range, {step * kSize + range.begin}) : map.erase(range);
    for (uint64_t index = range.begin; index < range.end; ++index)
      model[index] = is_assigned ? step * kSize + index : 0;

    const Range query = draw_range(random);
    std::vector<uint64_t> values(query.get_length());
    map.visit(query, [&](Range part, Sequence sequence) {
      for (uint64_t index = part.begin; index < part.end; ++index) values.at(index - query.begin) = sequence.first++;
    });
    ASSERT_TRUE(std::equal(values.begin(), values.end(), model.begin() + query.begin));
    ASSERT_EQ(map.overlaps(query), std::ranges::any_of(values, [](uint64_t value) { return value != 0; }));
  }
}

}  // namespace
}  // namespace dcfs::client
