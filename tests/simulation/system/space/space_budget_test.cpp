#include <gtest/gtest-spi.h>

#include <numeric>
#include <random>

#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kBudgetDriveSize = 32 * kMiB;

class UnequalClusterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(UnequalClusterTest, HoldsItsCapacityAndRebuildsTwoLossesWhenFull) {
  std::mt19937_64 random(GetParam());
  SimulatedClusterOptions options{.seed = GetParam(), .server_count = static_cast<uint32_t>(7 + random() % 10)};
  const auto get_size = [&](ServerId id) { return options.drive_sizes_by_server[id]; };
  std::vector<ServerId> ids(options.server_count);
  std::iota(ids.begin(), ids.end(), 0);
  for (const ServerId id : ids)
    options.drive_sizes_by_server[id] = std::array{24, 48, 48, 64, 160}[random() % 5] * kMiB;
  std::ranges::sort(ids, {}, get_size);
  SpaceBudgetFixture fixture(options);
  const uint64_t total_bytes = fixture.get_capacity().total_bytes();
  fixture.fill_until_refused();
  EXPECT_GE(fixture.get_live_bytes(), 0.9 * total_bytes);
  EXPECT_LE(fixture.get_capacity().available_bytes(), 2 * SpaceBudgetFixture::kFileSize);

  // The largest two, the smallest two, or any.
  if (GetParam() % 3 == 0) std::ranges::reverse(ids);
  if (GetParam() % 3 == 1) std::ranges::shuffle(ids, random);
  ASSERT_TRUE(fixture.lose_servers({ids[0], ids[1]}, 15min)) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnequalClusterTest, testing::Range<uint64_t>(1, 10));

TEST(SpaceBudgetTest, TheLossOfTwoSmallRacksIsRebuilt) {
  SpaceBudgetFixture fixture({.server_count = 20, .rack_count = 12, .drive_size = kBudgetDriveSize});
  fixture.fill_until_refused();
  ASSERT_TRUE(fixture.lose_servers({10, 11}));
  fixture.expect_contents();
}

TEST(SpaceBudgetTest, TwoLossesAreRebuiltBesideASmallServer) {
  SpaceBudgetFixture fixture(
      {.drive_size = 2 * kBudgetDriveSize, .drive_sizes_by_server = {{11, kBudgetDriveSize / 2}}});
  fixture.fill_to_fraction(0.6);
  ASSERT_TRUE(fixture.lose_servers({5, 6}));
  fixture.expect_contents();
}

class LargerServersTest : public testing::TestWithParam<uint32_t> {};

TEST_P(LargerServersTest, AddingThemLowersNoFreeSpaceAndFailsNoWrite) {
  SpaceBudgetFixture fixture({.drive_size = kBudgetDriveSize,
                              .drive_sizes_by_server = {{12, 8 * kBudgetDriveSize}, {13, 8 * kBudgetDriveSize}}});
  fixture.fill_to_fraction(0.9);
  const uint64_t available_bytes = fixture.get_capacity().available_bytes();
  for (uint32_t count = 0; count < GetParam(); ++count) fixture.cluster.add_server();
  EXPECT_GE(fixture.get_capacity().available_bytes(), available_bytes);
  ASSERT_EQ(fixture.add_file().get_message(), "");
  fixture.run_for(1min);
  EXPECT_GE(fixture.get_capacity().available_bytes(), available_bytes);

  // The larger drives take a slot of nearly every group, and the others stay even.
  const auto status = fixture.cluster.get_status();
  const double share = static_cast<double>(status->used_raw_bytes()) / 10;
  EXPECT_GE(status->servers(12).drives(0).used_bytes(), 0.9 * share);
  for (ServerId id = 0; id < 12; ++id) {
    const double expected_bytes = (10 - GetParam()) * share / 12;
    EXPECT_NEAR(status->servers(id).drives(0).used_bytes(), expected_bytes, 0.1 * expected_bytes) << id;
  }
  fixture.fill_until_refused();
  EXPECT_TRUE(fixture.lose_servers({12, 0}));
}

INSTANTIATE_TEST_SUITE_P(Counts, LargerServersTest, testing::Values(1, 2));

TEST(SpaceBudgetTest, TheBytesThatADrainHasYetToCopyAreNotFree) {
  SpaceBudgetFixture fixture({.server_count = 18,
                              .drive_size = kBudgetDriveSize,
                              .drive_bandwidth = kMiB,
                              .settings = {{"layout.data_pieces", "4"}}});
  fixture.fill_to_fraction(0.5);
  for (ServerId id = 12; id < 18; ++id) ASSERT_EQ(fixture.start_drain(id).get_message(), "");
  const auto capacity = fixture.get_capacity();
  EXPECT_LE(fixture.get_live_bytes() + capacity.available_bytes(), capacity.total_bytes());
  fixture.fill_until_refused();
  fixture.run_for(2min);
  EXPECT_TRUE(fixture.lose_servers({0, 1}));
}

TEST(SpaceBudgetTest, ACodeInWhichTheDataDoesNotFitIsRefused) {
  SpaceBudgetFixture fixture({.server_count = 14, .drive_size = kBudgetDriveSize});
  fixture.fill_to_fraction(0.85);
  EXPECT_EQ(fixture.set_setting("layout.data_pieces", "2").get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(fixture.set_setting("layout.parity_pieces", "4").get_code(), ErrorCode::kNoSpace);
  fixture.fill_until_refused();
  EXPECT_EQ(fixture.set_setting("layout.data_pieces", "9").get_message(), "");
}

TEST(SpaceBudgetTest, TheGrowthOfACodeChangeIsNotFree) {
  SpaceBudgetFixture fixture({.server_count = 14, .drive_size = kBudgetDriveSize});
  fixture.fill_to_fraction(0.5);
  ASSERT_EQ(fixture.set_setting("layout.data_pieces", "2").get_message(), "");
  fixture.fill_until_refused();
  fixture.run_for(2min);
  const auto status = fixture.cluster.get_status();
  EXPECT_EQ(status->stored_codes_size(), 1);
  // The forecast is of piece bytes, without their headers and checksums.
  EXPECT_LE(status->used_raw_bytes(), 1.01 * status->fill_limit() * status->raw_bytes());
  EXPECT_TRUE(fixture.lose_servers({5, 6}));
}

class ShrunkenClusterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ShrunkenClusterTest, ReservesTheGrowthOfItsWideStripes) {
  SpaceBudgetFixture fixture({.seed = GetParam(), .drive_size = kBudgetDriveSize});
  fixture.fill_to_fraction(0.6);
  ASSERT_NO_FATAL_FAILURE(fixture.shrink_cluster({10, 11}));
  fixture.fill_until_refused();
  ASSERT_TRUE(fixture.lose_servers({8, 9})) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShrunkenClusterTest, testing::Range<uint64_t>(1, 4));

// Expected to fail: servers that are out use the reserve until they are removed, so that writes continue.
TEST(SpaceBudgetKnownIssueTest, AClusterThatIsFilledWhileTwoServersAreOutRebuildsTwoMore) {
  SpaceBudgetFixture fixture({.drive_size = kBudgetDriveSize});
  fixture.fill_to_fraction(0.6);
  ASSERT_TRUE(fixture.lose_servers({10, 11}));
  fixture.fill_until_refused();
  const bool is_rebuilt = fixture.lose_servers({8, 9});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_rebuilt), "is_rebuilt");
  fixture.expect_contents();
}

TEST(SpaceBudgetTest, ASmallSeventhServerLowersNoAvailableSpaceInAShrunkenCluster) {
  SpaceBudgetFixture fixture({.server_count = 8, .drive_size = 64 * kMiB, .drive_sizes_by_server = {{8, 16 * kMiB}}});
  fixture.fill_to_fraction(0.45);
  ASSERT_NO_FATAL_FAILURE(fixture.shrink_cluster({6, 7}));
  fixture.run_for(30s);
  const proto::GetCapacity::Response before = fixture.get_capacity();
  ASSERT_GT(before.available_bytes(), 2 * SpaceBudgetFixture::kFileSize);
  fixture.cluster.add_server();
  const proto::GetCapacity::Response after = fixture.get_capacity();
  EXPECT_GT(after.total_bytes(), before.total_bytes());
  EXPECT_GE(after.available_bytes(), before.available_bytes());
  EXPECT_EQ(fixture.add_file().get_message(), "");
}

TEST(SpaceBudgetTest, AWriteAfterADeletionWaitsForLateHeartbeats) {
  SpaceBudgetFixture fixture(
      {.drive_size = kBudgetDriveSize, .settings = {{"membership.down_timeout", "12s"}, {"metadata.shards", "1"}}});
  fixture.fill_until_refused();
  const auto status = fixture.cluster.get_status();
  std::vector<SimulatedProcess*> late_servers;
  for (ServerId id = 0; id < 12; ++id) {
    if (std::ranges::count(status->replica_servers(), id) == 0)
      late_servers.push_back(fixture.cluster.get_server(id).process);
  }
  ASSERT_GE(late_servers.size(), 2);
  const FileHandle handle = fixture.client.create("new").handle;
  std::ranges::for_each(late_servers, &SimulatedProcess::pause);
  for (int index = 0; index < 16; ++index) fixture.remove_file(std::to_string(index));
  fixture.client.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.write(handle, 0, make_test_data(58 * kMiB, 1))).get_status().get_message(), "");
  });
  fixture.run_for(8s);
  std::ranges::for_each(late_servers, &SimulatedProcess::resume);
  EXPECT_TRUE(fixture.cluster.get_simulator().run_until([&] { return fixture.client.is_idle(); }, 30s));
}

// One piece of a 1+2 stripe suffices to restore the others.
TEST(SpaceBudgetTest, StripesWhoseDeletionAServerMissedAreNotRebuilt) {
  SpaceBudgetFixture fixture(
      {.server_count = 5, .drive_size = 2 * kBudgetDriveSize, .settings = {{"rebuild.grace_period", "10m"}}});
  fixture.fill_to_fraction(0.8);
  fixture.run_for(30s);  // The shard decides about a stripe only once its id range is closed.
  fixture.cluster.crash_server(4);
  fixture.run_for(3s);
  while (!fixture.contents.empty()) fixture.remove_file(std::string(fixture.contents.begin()->first));
  fixture.run_for(5s);
  for (ServerId id = 0; id < 4; ++id) fixture.cluster.crash_server(id);
  for (ServerId id = 0; id < 5; ++id) fixture.cluster.begin_server_start(id);
  fixture.run_for(10s);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_EQ(fixture.cluster.get_status()->rebuilt_bytes() + fixture.cluster.get_status()->copied_bytes(), 0);
  fixture.fill_to_fraction(0.8);
}

TEST(SpaceBudgetTest, DeletedStripesOfAnOpenIdRangeAreNotRebuilt) {
  SpaceBudgetFixture fixture(
      {.server_count = 5, .drive_size = 2 * kBudgetDriveSize, .settings = {{"rebuild.grace_period", "10m"}}});
  fixture.fill_to_fraction(0.5);
  fixture.cluster.crash_server(4);
  fixture.run_for(3s);
  while (!fixture.contents.empty()) fixture.remove_file(std::string(fixture.contents.begin()->first));
  fixture.run_for(3s);
  for (ServerId id = 0; id < 4; ++id) fixture.cluster.crash_server(id);
  for (ServerId id = 0; id < 5; ++id) fixture.cluster.begin_server_start(id);
  fixture.run_for(10s);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  const auto status = fixture.cluster.get_status();
  for (const auto& server : status->servers()) {
    for (const TrafficClass traffic_class : {TrafficClass::kUrgentRebuild, TrafficClass::kGentleRebuild})
      EXPECT_EQ(server.drives(0).written_bytes(static_cast<int>(traffic_class)), 0);
  }
}

TEST(SpaceBudgetTest, TheSpaceOfServersThatReturnEmptyIsAvailableAtOnce) {
  SpaceBudgetFixture fixture({.server_count = 5, .drive_size = 2 * kBudgetDriveSize});
  fixture.fill_to_fraction(0.7);
  for (const ServerId id : {1, 3}) fixture.cluster.get_server(id).process->pause();
  fixture.run_for(30s);
  for (const ServerId id : {1, 3}) fixture.cluster.get_server(id).process->resume();
  fixture.run_for(10s);
  fixture.fill_to_fraction(0.9);
}

}  // namespace
}  // namespace dcfs
