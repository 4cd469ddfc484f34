#include "placement/space.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/units.h"
#include "placement/table_shape.h"

namespace dcfs::placement {
namespace {

using Bytes = std::vector<uint64_t>;

TEST(TableShapeTest, NarrowsGroupsButKeepsParity) {
  EXPECT_EQ(get_group_width(8, 2, 240), 10);
  EXPECT_EQ(get_group_width(8, 2, 12), 10);
  EXPECT_EQ(get_group_width(8, 2, 11), 9);
  EXPECT_EQ(get_group_width(8, 2, 5), 3);
  EXPECT_EQ(get_group_width(8, 2, 0), 3);
  EXPECT_EQ(get_group_width(8, 3, 5), 4);
  EXPECT_EQ(get_group_width(8, 3, 14), 11);
  EXPECT_EQ(get_group_width(16, 4, 23), 19);
}

TEST(TableShapeTest, GivesTinyDrivesFewerMemberships) {
  EXPECT_EQ(get_target_group_count(5760, 5760 * (4096 * kGiB), 10), 576'000);
  EXPECT_EQ(get_target_group_count(20, 20 * kGiB, 10), 512);
  EXPECT_EQ(get_target_group_count(20, 20 * (64 * kMiB), 10), 128);
}

TEST(SpaceTest, ReservesSpaceForTheTwoLargestDomains) {
  Bytes capacities(12, 100);
  EXPECT_GT(SpaceBudget(capacities, 8, 2).get_fill_limit() * 0.8, 0.6);
  capacities[3] = capacities[7] = 200;
  EXPECT_LT(SpaceBudget(capacities, 8, 2).get_total_bytes() / 0.8, 1000);
}

TEST(SpaceTest, CountsOnlySpaceThatStripesCanUse) {
  EXPECT_EQ(get_placeable_bytes(Bytes{30, 30, 30, 30}, 3), 120);
  EXPECT_EQ(get_placeable_bytes(Bytes{1000, 10, 10, 0}, 3), 30);
  EXPECT_EQ(get_placeable_bytes(Bytes{1000, 1000, 0, 0}, 3), 0);
  EXPECT_EQ(get_placeable_bytes(Bytes{1000, 1000}, 3), 0);
}

}  // namespace
}  // namespace dcfs::placement
