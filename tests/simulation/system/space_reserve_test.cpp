#include "simulation/system/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kDriveSize = 32 * kMiB;

class SmallSurvivorTest : public testing::TestWithParam<uint32_t> {};

// The survivors hold the most in stripes that omit the small one, which are wider than their new groups.
TEST_P(SmallSurvivorTest, AFullClusterIsRestripedAtTheWidthOfItsBudget) {
  SpaceBudgetFixture fixture({.server_count = GetParam(),
                              .drive_size = 5 * kDriveSize,
                              .drive_sizes_by_server = {{GetParam() - 1, kDriveSize}},
                              .drive_bandwidth = 2 * kMiB});
  fixture.fill_until_refused();
  ASSERT_TRUE(fixture.lose_servers({0, 1}, 10min)) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, SmallSurvivorTest, testing::Values(7, 8));

TEST(SpaceReserveTest, SlotsMoveToMakeRoomForARebuildAlthoughRebalancingIsOff) {
  SpaceBudgetFixture fixture({.drive_size = kDriveSize, .settings = {{"rebalance.mode", "off"}}});
  fixture.fill_to_fraction(0.95);
  for (int count = 0; count < 4; ++count) fixture.cluster.add_server();
  fixture.run_for(15s);
  fixture.fill_until_refused();
  fixture.run_for(1min);
  EXPECT_EQ(fixture.cluster.get_status()->copied_bytes(), 0);
  ASSERT_TRUE(fixture.lose_servers({12, 13}, 10min)) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

// The parameter is the bandwidth of a drive. With the lower one, the moves outlast the wait of a blocked write.
class GrowingClusterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(GrowingClusterTest, WritesAreRefusedOnlyOnceTheSpaceIsUsed) {
  SpaceBudgetFixture fixture({.drive_size = 2 * kDriveSize, .drive_bandwidth = GetParam()});
  fixture.fill_until_refused();
  for (int count = 0; count < 2; ++count) fixture.cluster.add_server();
  while (fixture.cluster.get_status()->copied_bytes() < 8 * kMiB) fixture.run_for(1s);
  fixture.fill_until_refused();
  fixture.run_for(3min);
  const auto capacity = fixture.get_capacity();
  EXPECT_LT(capacity.available_bytes(), 0.02 * capacity.total_bytes());
  const auto status = fixture.cluster.get_status();
  EXPECT_LE(status->used_raw_bytes(), 1.01 * status->fill_limit() * status->raw_bytes());
}

INSTANTIATE_TEST_SUITE_P(Bandwidths, GrowingClusterTest, testing::Values(2 * kMiB, 64 * kMiB));

}  // namespace
}  // namespace dcfs
