#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kReserveDriveSize = 32 * kMiB;

// The parameters are the server count and the seed.
class SmallSurvivorTest : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {};

// The survivors hold the most in stripes that omit the small one, which are wider than their new groups.
TEST_P(SmallSurvivorTest, AFullClusterIsRestripedAtTheWidthOfItsBudget) {
  const auto [server_count, seed] = GetParam();
  SpaceBudgetFixture fixture({.seed = seed,
                              .server_count = server_count,
                              .drive_size = 5 * kReserveDriveSize,
                              .drive_sizes_by_server = {{server_count - 1, kReserveDriveSize}},
                              .drive_bandwidth = 2 * kMiB});
  fixture.fill_until_refused();
  ASSERT_TRUE(fixture.lose_servers({0, 1}, 10min)) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, SmallSurvivorTest,
                         testing::Combine(testing::Values(7, 8), testing::Values(1, 2)));

// The parameter is the seed. With 3, a destination has space for the mean slot of a group but not for the lost one.
class UnbalancedGrowthTest : public testing::TestWithParam<uint64_t> {};

TEST_P(UnbalancedGrowthTest, SlotsMoveToMakeSpaceForARebuildAlthoughRebalancingIsOff) {
  SpaceBudgetFixture fixture(
      {.seed = GetParam(), .drive_size = kReserveDriveSize, .settings = {{"rebalance.mode", "off"}}});
  fixture.fill_to_fraction(0.95);
  for (int count = 0; count < 4; ++count) fixture.cluster.add_server();
  fixture.run_for(15s);
  fixture.fill_until_refused();
  fixture.run_for(1min);
  EXPECT_EQ(fixture.cluster.get_status()->copied_bytes(), 0);
  ASSERT_TRUE(fixture.lose_servers({12, 13}, 10min)) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnbalancedGrowthTest, testing::Values(1, 3));

// Each stripe must end on both large survivors and one small one, but the drives differ by less than a tenth.
TEST(SpaceReserveTest, AFullClusterOfFiveServersWithTwoLostDrivesRebuildsAServer) {
  for (const uint64_t seed : {3, 4, 5}) {
    SpaceBudgetFixture fixture(
        {.seed = seed, .server_count = 5, .drives_per_server = 2, .drive_size = 2 * kReserveDriveSize});
    for (const ServerId id : {0, 1}) fixture.cluster.get_server(id).drives[0]->set_failing(true);
    fixture.run_for(10s);
    ASSERT_TRUE(fixture.cluster.wait_until_healthy());
    fixture.fill_until_refused();
    EXPECT_TRUE(fixture.lose_server_and_wait_for_stripes(3, 2min)) << "seed " << seed;
    fixture.expect_contents();
  }
}

TEST(SpaceReserveTest, SlotsThatHaveMovedOffAServerOnProbationCountOnce) {
  SpaceBudgetFixture fixture({.drive_size = 2 * kReserveDriveSize, .settings = {{"rebuild.grace_period", "10s"}}});
  fixture.fill_to_fraction(0.8);
  const uint64_t available_bytes = fixture.get_capacity().available_bytes();
  while (!fixture.cluster.get_status()->servers(11).is_on_probation()) {
    fixture.cluster.crash_server(11);
    fixture.run_for(9s);
    fixture.cluster.start_server(11);
    fixture.run_for(1s);
  }
  fixture.run_for(3s);
  const auto status = fixture.cluster.get_status();
  ASSERT_GT(status->copied_bytes(), 16 * kMiB);
  ASSERT_GT(status->servers(11).drives(0).used_bytes(), 16 * kMiB);
  EXPECT_NEAR(status->available_bytes(), available_bytes, 4 * kMiB);
}

// The parameter is the bandwidth of a drive. With the lower one, the moves outlast the wait of a blocked write.
class GrowingClusterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(GrowingClusterTest, WritesAreRefusedOnlyOnceTheSpaceIsUsed) {
  SpaceBudgetFixture fixture({.drive_size = 2 * kReserveDriveSize, .drive_bandwidth = GetParam()});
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
