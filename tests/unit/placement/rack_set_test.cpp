#include "placement/rack_set.h"

#include <gtest/gtest.h>

#include <random>

#include "placement/space.h"

namespace dcfs::placement {
namespace {

using Racks = std::vector<std::vector<uint64_t>>;

RackSet make_rack_set(const Racks& racks, uint32_t limit) {
  RackSet set(limit);
  uint64_t domain = 0;
  for (size_t rack = 0; rack < racks.size(); ++rack) {
    for (const uint64_t bytes : racks[rack]) set.add_capacity(rack, domain++, bytes);
  }
  return set;
}

Racks draw_racks(std::mt19937_64& random) {
  Racks racks(3 + random() % 4);
  for (std::vector<uint64_t>& rack : racks) {
    rack.resize(3 + random() % 5);
    for (uint64_t& bytes : rack) bytes = 1 + random() % 200;
  }
  return racks;
}

uint64_t search_placeable_bytes(const Racks& racks, uint32_t limit, uint32_t width) {
  for (uint64_t slot_bytes = 1;; ++slot_bytes) {
    uint64_t total_bytes = 0;
    for (const std::vector<uint64_t>& rack : racks) {
      uint64_t rack_bytes = 0;
      for (const uint64_t bytes : rack) rack_bytes += std::min(bytes, slot_bytes);
      total_bytes += std::min(rack_bytes, limit * slot_bytes);
    }
    if (total_bytes < width * slot_bytes) return width * (slot_bytes - 1);
  }
}

TEST(RackSetTest, ThePlaceableBytesEqualThoseOfALinearSearch) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Racks racks = draw_racks(random);
    const uint32_t limit = 1 + random() % 3;
    const uint32_t width = 3 + random() % 9;
    const RackSet set = make_rack_set(racks, limit);
    ASSERT_EQ(set.get_placeable_bytes(width), search_placeable_bytes(racks, limit, width)) << seed;
    uint64_t expected_bytes = UINT64_MAX;
    for (size_t rack = 0; rack < racks.size(); ++rack) {
      Racks survivors = racks;
      survivors[rack].clear();
      expected_bytes = std::min(expected_bytes, search_placeable_bytes(survivors, limit, width));
    }
    ASSERT_EQ(set.get_placeable_bytes_without_rack(width), expected_bytes) << seed;
  }
}

TEST(RackSetTest, NoAddedServerLowersTheBudget) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    Racks racks = draw_racks(random);
    racks.resize(racks.size() + 2);
    for (int step = 0; step < 10; ++step) {
      const double old_bytes = SpaceBudget(make_rack_set(racks, 3), 8, 3).get_total_bytes();
      racks[random() % racks.size()].push_back(1 + random() % 400);
      ASSERT_GE(SpaceBudget(make_rack_set(racks, 3), 8, 3).get_total_bytes(), old_bytes) << seed;
    }
  }
}

}  // namespace
}  // namespace dcfs::placement
