// The rack limit and the space of clusters whose placement racks are unequal, or unevenly filled.
#include <gtest/gtest-spi.h>

#include "admin/recovery/backup/backup.h"
#include "simulation/system/support/rack_fixture.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs {
namespace {

constexpr std::string_view kRackOnly = "any 3 servers, or any rack";
constexpr char kLimitKey[] = "layout.max_pieces_per_rack";

SimulatedClusterOptions make_options(uint32_t server_count, uint32_t placement_rack_count) {
  return {.server_count = server_count,
          .placement_rack_count = placement_rack_count,
          .drive_size = 32 * kMiB,
          .settings = {{"layout.piece_size", "64KiB"},
                       {"layout.parity_pieces", "3"},
                       {kLimitKey, "3"},
                       {"metadata.shards", "1"},
                       {"rebalance.mode", "off"},
                       {"rebuild.rack_grace_period", "5s"}}};
}

void fill_within_rack_limit(RackFixture& fixture) {
  Status status;
  while (status.is_ok() && !testing::Test::HasFailure()) {
    status = fixture.add_file_within_rack_limit();
    fixture.run_for(1s);
  }
  EXPECT_EQ(status.get_code(), ErrorCode::kNoSpace) << status.to_string();
}

TEST(RackSpaceTest, ARackThatReturnsEmptyGetsNoWholeStripe) {
  RackFixture fixture(make_options(18, 3));
  const uint64_t total_bytes = fixture.get_capacity().total_bytes();
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.85));
  const std::vector<ServerId> rack = fixture.list_rack_of(0);
  for (const ServerId id : rack) fixture.cluster.wipe_server(id);
  ASSERT_TRUE(fixture.lose_servers(rack));
  for (const ServerId id : rack) fixture.cluster.start_server(id);
  fixture.run_for(30s);
  fill_within_rack_limit(fixture);
  EXPECT_GE(fixture.get_live_bytes(), 0.93 * total_bytes);
  fixture.wait_until_survives(kRackOnly);
  for (const ServerId id : rack) fixture.cluster.wipe_server(id);
  fixture.expect_contents();
}

TEST(RackSpaceTest, TheAvailableSpaceBesideANewRackIsWritableWithinTheLimit) {
  SimulatedClusterOptions options = make_options(18, 3);
  options.settings["layout.data_pieces"] = "3";
  RackFixture fixture(options);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.9));
  const std::vector<ServerId> rack = fixture.add_rack(3, 6);
  fixture.run_for(30s);
  const uint64_t promised_bytes = fixture.get_live_bytes() + fixture.get_capacity().available_bytes();
  fill_within_rack_limit(fixture);
  EXPECT_GE(fixture.get_live_bytes(), 0.9 * promised_bytes);
  fixture.wait_until_survives(kRackOnly);
  for (const ServerId id : rack) fixture.cluster.wipe_server(id);
  fixture.expect_contents();
}

TEST(RackSpaceTest, StripesAboveTheLimitAreNotHealthyAndGetNoWrites) {
  SimulatedClusterOptions options = make_options(18, 3);
  options.settings["layout.data_pieces"] = "3";
  options.settings.erase(kLimitKey);
  options.drive_bandwidth = 2 * kMiB;
  RackFixture fixture(options);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.5));
  ASSERT_EQ(fixture.set_setting(kLimitKey, "3").get_message(), "");
  EXPECT_EQ(fixture.cluster.get_status()->health(), proto::GetClusterStatus::DEGRADED);
  for (int count = 0; count < 3; ++count) ASSERT_EQ(fixture.add_file_within_rack_limit().get_message(), "");
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  for (const auto& [name, data] : fixture.contents) EXPECT_LE(fixture.get_max_members_per_rack(name), 3) << name;
  for (const ServerId id : fixture.list_rack_of(0)) fixture.cluster.wipe_server(id);
  fixture.expect_contents();
}

// The 16 remaining servers would hold more at 8+3, but two racks take only six pieces of a stripe.
TEST(RackSpaceTest, TheLossOfOneOfThreeLargeRacksLeavesTheCapacityUnchanged) {
  RackFixture fixture(make_options(24, 3));
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.9));
  const proto::GetCapacity::Response before = fixture.get_capacity();
  ASSERT_TRUE(fixture.lose_servers(fixture.list_rack_of(0)));
  fixture.run_for(5s);
  const proto::GetCapacity::Response after = fixture.get_capacity();
  EXPECT_EQ(after.total_bytes(), before.total_bytes());
  EXPECT_NEAR(after.available_bytes(), before.available_bytes(), kMiB);
  EXPECT_EQ(fixture.add_file_within_rack_limit().get_message(), "");
}

// Data beyond the old capacity would stop writes when the rack returns.
TEST(RackSpaceTest, TheLossOfTheSmallestOfThreeRacksLeavesTheCapacityUnchanged) {
  SimulatedClusterOptions options = make_options(18, 3);
  for (ServerId id = 0; id < 18; id += 3) options.drive_sizes_by_server[id] = 16 * kMiB;
  RackFixture fixture(options);
  const uint64_t total_bytes = fixture.get_capacity().total_bytes();
  ASSERT_TRUE(fixture.lose_servers(fixture.list_rack_of(0)));
  EXPECT_EQ(fixture.get_capacity().total_bytes(), total_bytes);
}

// Racks of 5, 5, 5, 4 and 4 servers hold no more at 5+3 than at 4+3, but without server 0 they do.
TEST(RackSpaceTest, TheLossOfAServerDoesNotWidenTheStripes) {
  SimulatedClusterOptions options = make_options(23, 5);
  options.settings[kLimitKey] = "2";
  RackFixture fixture(options);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.05));
  ASSERT_EQ(fixture.cluster.get_status()->current_code().data_count(), 4);
  ASSERT_TRUE(fixture.lose_servers({0}));
  fixture.run_for(30s);
  EXPECT_EQ(fixture.cluster.get_status()->current_code().data_count(), 4);
  EXPECT_EQ(fixture.cluster.get_status()->stored_codes(0).data_count(), 4);
}

TEST(RackSpaceTest, NoServerOfANewRackLowersTheCapacity) {
  SimulatedClusterOptions options = make_options(24, 4);
  options.settings.erase("rebalance.mode");
  RackFixture fixture(options);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.65));
  for (int count = 0; count < 6; ++count) {
    const proto::GetCapacity::Response before = fixture.get_capacity();
    fixture.add_rack(4, 1);
    const proto::GetCapacity::Response after = fixture.get_capacity();
    EXPECT_GE(after.total_bytes(), before.total_bytes()) << count;
    EXPECT_GE(after.available_bytes(), before.available_bytes()) << count;
    ASSERT_EQ(fixture.add_file_within_rack_limit().get_message(), "") << count;
    fixture.run_for(2min);
  }
  EXPECT_EQ(fixture.cluster.get_status()->current_code().data_count(), 8);
  fixture.expect_contents();
}

// Racks of 5, 5, 5, 5 and 2 servers. The last cannot take two pieces of every stored stripe of 8+2.
TEST(RackSpaceTest, StripesThatTheSmallestRackCannotHoldAreRewrittenWithinTheLimit) {
  SimulatedClusterOptions options = make_options(20, 4);
  options.drive_size = 16 * kMiB;
  options.settings.erase("layout.parity_pieces");
  options.settings.erase(kLimitKey);
  RackFixture fixture(options);
  fixture.add_rack(4, 2);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.6));
  ASSERT_EQ(fixture.set_setting(kLimitKey, "2").get_message(), "");
  ASSERT_NO_FATAL_FAILURE(fixture.wait_until_survives("any 2 servers, or any rack"));
  fixture.expect_contents_without(fixture.list_rack_of(0));
}

// Two racks reserve none, and the first server of a third permits that reserve.
TEST(RackSpaceTest, AServerInAThirdRackDoesNotLowerTheCapacity) {
  RackFixture fixture(make_options(12, 3));
  ASSERT_NO_FATAL_FAILURE(fixture.shrink_cluster(fixture.list_rack_of(2)));
  const uint64_t old_bytes = fixture.get_capacity().total_bytes();
  fixture.add_rack(3, 1);
  const uint64_t new_bytes = fixture.get_capacity().total_bytes();
  EXPECT_GE(new_bytes, old_bytes);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.85));
  fixture.expect_contents();
}

// The pinned stripes fit no group within the limit.
TEST(RackSpaceTest, ARackLimitIsMetAlthoughABackupPinsWiderStripes) {
  SimulatedClusterOptions options = make_options(20, 4);
  options.drive_size = 16 * kMiB;
  options.settings.erase("layout.parity_pieces");
  options.settings.erase(kLimitKey);
  RackFixture fixture(options);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.1));
  const raft::TemporaryDirectory directory;
  SimulatedClient& client = fixture.cluster.add_rpc_client(Role::kAdministrator);
  const auto back_up = [&] { return recovery::back_up_metadata(*client.cluster, "", directory.get_path() / "backup"); };
  ASSERT_TRUE(fixture.cluster.run(client, back_up).is_ok());
  ASSERT_EQ(fixture.set_setting(kLimitKey, "2").get_message(), "");
  fixture.run_for(5s);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy(40s));
  EXPECT_GT(fixture.cluster.get_status()->misplaced_pinned_count(), 0);
  for (const ServerId id : fixture.list_rack_of(0)) fixture.cluster.crash_server(id);
  fixture.expect_contents();
  for (const ServerId id : fixture.list_rack_of(0)) fixture.cluster.start_server(id);
  ASSERT_TRUE(fixture.cluster.run(client, back_up).is_ok());
  EXPECT_TRUE(
      fixture.cluster.wait_for_status([](const auto& status) { return status.misplaced_pinned_count() == 0; }, 1min));
  EXPECT_TRUE(fixture.cluster.wait_until_healthy(1min));
}

// Expected to fail. The returned rack still has its obsolete pieces, so the second rebuild fills the other racks.
TEST(RackSpaceKnownIssueTest, WritesContinueIfARackIsLostJustAfterAnotherHasReturned) {
  SimulatedClusterOptions options = make_options(16, 4);
  options.settings["layout.data_pieces"] = "2";
  options.settings[kLimitKey] = "2";
  options.settings["rebuild.grace_period"] = options.settings["rebuild.rack_grace_period"] = "0s";
  RackFixture fixture(options);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.88));
  for (const ServerId id : fixture.list_rack_of(0)) fixture.cluster.crash_server(id);
  fixture.run_for(30s);
  for (const ServerId id : fixture.list_rack_of(0)) fixture.cluster.start_server(id);
  fixture.run_for(3s);
  for (const ServerId id : fixture.list_rack_of(1)) fixture.cluster.crash_server(id);
  fixture.run_for(5s);
  const TimePoint start_time = fixture.get_time();
  const bool is_written_in_time = fixture.add_file().is_ok() && fixture.get_time() - start_time < 5s;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_written_in_time), "is_written_in_time");
}

}  // namespace
}  // namespace dcfs
