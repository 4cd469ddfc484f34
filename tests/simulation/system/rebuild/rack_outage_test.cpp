// Placement racks that are unreachable, flap, or are drained.
#include <gtest/gtest-spi.h>

#include "simulation/system/support/rack_fixture.h"

namespace dcfs {
namespace {

SimulatedClusterOptions make_rack_outage_options(uint32_t server_count, uint32_t placement_rack_count) {
  return {.server_count = server_count,
          .placement_rack_count = placement_rack_count,
          .drive_size = 32 * kMiB,
          .settings = {{"layout.piece_size", "64KiB"},
                       {"layout.max_pieces_per_rack", "2"},
                       {"metadata.shards", "1"},
                       {"rebuild.rack_grace_period", "5s"}}};
}

void block_data_addresses(RackFixture& fixture, const std::vector<ServerId>& sources,
                          const std::vector<ServerId>& targets) {
  for (const ServerId source : sources) {
    for (const ServerId target : targets) {
      fixture.cluster.get_simulator().set_address_blocked(
          fixture.cluster.get_server(source).host, fixture.cluster.get_server(target).record.data_address(), true);
    }
  }
}

// Gives each rack consecutive ids.
void assign_consecutive_racks(RackFixture& fixture, uint32_t rack_size) {
  for (ServerId id = 0; id < fixture.cluster.get_server_count(); ++id) fixture.restart_in_rack(id, id / rack_size);
  ASSERT_EQ(fixture.set_setting("layout.max_pieces_per_rack", "2").get_message(), "");
  fixture.wait_until_survives("any 2 servers, or any rack");
}

class ConsecutiveRackTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  void SetUp() override {
    assign_consecutive_racks(fixture, GetParam().second);
    fixture.fill_to_fraction(0.1);
  }

  static SimulatedClusterOptions make_rack_outage_options_without_racks() {
    SimulatedClusterOptions options = make_rack_outage_options(GetParam().first * GetParam().second, 0);
    options.settings.erase("layout.max_pieces_per_rack");
    return options;
  }

  RackFixture fixture{make_rack_outage_options_without_racks()};
};

TEST_P(ConsecutiveRackTest, AnUnreachableRackIsRebuilt) {
  const std::vector<ServerId> rack = fixture.list_rack_of(GetParam().second);
  std::vector<ServerId> others;
  for (ServerId id = 0; id < fixture.cluster.get_server_count(); ++id) {
    if (std::ranges::count(rack, id) == 0) others.push_back(id);
  }
  block_data_addresses(fixture, others, rack);
  for (const ServerId id : rack) ASSERT_TRUE(fixture.cluster.wait_for_server_state(id, proto::OUT, 1min)) << id;
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  for (const ServerId id : rack) fixture.cluster.wipe_server(id);
  fixture.cluster.wipe_server(0);
  fixture.expect_contents();
}

TEST_P(ConsecutiveRackTest, ACutBetweenTwoRacksMarksNoServerDown) {
  block_data_addresses(fixture, fixture.list_rack_of(GetParam().second), fixture.list_rack_of(2 * GetParam().second));
  const auto has_down_server = [](const ClusterStatus& status) {
    return std::ranges::any_of(status.servers(),
                               [](const auto& server) { return server.record().state() != proto::UP; });
  };
  EXPECT_FALSE(fixture.cluster.wait_for_status(has_down_server, 1min));
}

// The number of racks, and of servers in each.
INSTANTIATE_TEST_SUITE_P(Shapes, ConsecutiveRackTest, testing::Values(std::pair(4, 4), std::pair(3, 7)));

TEST(RackOutageTest, AFlappingRackIsRebuiltAtMostOnce) {
  SimulatedClusterOptions options = make_rack_outage_options(12, 4);
  options.settings["rebuild.grace_period"] = "60s";
  options.settings.erase("rebuild.rack_grace_period");
  RackFixture fixture(options);
  fixture.fill_to_fraction(0.4);
  const uint64_t rack_bytes = fixture.get_used_bytes() / 4;
  for (int cycle = 0; cycle < 6; ++cycle) {
    for (const ServerId id : fixture.list_rack_of(1)) fixture.cluster.get_server(id).process->pause();
    fixture.run_for(6s);
    for (const ServerId id : fixture.list_rack_of(1)) fixture.cluster.get_server(id).process->resume();
    fixture.run_for(40s);
  }
  EXPECT_GT(fixture.cluster.get_status()->rebuilt_bytes(), 0);
  EXPECT_LE(fixture.cluster.get_status()->rebuilt_bytes(), rack_bytes);
  fixture.expect_contents();
}

TEST(RackOutageTest, ADrainThatLeavesTooFewRacksForTheReplicasIsRefused) {
  RackFixture fixture(make_rack_outage_options(9, 3));
  fixture.run_for(5s);
  for (const ServerId id : {0, 3}) ASSERT_EQ(fixture.start_drain(id).get_message(), "");
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "too few racks", std::string(fixture.start_drain(6).get_message()));
  fixture.wait_until_survives("any 2 servers, or any rack");
}

TEST(RackOutageTest, ADrainThatLeavesTooFewRacksForTheStripesIsRefused) {
  RackFixture fixture(make_rack_outage_options(15, 5));
  fixture.fill_to_fraction(0.05);
  for (const ServerId id : {0, 5, 10, 1}) ASSERT_EQ(fixture.start_drain(id).get_message(), "");
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "would take 7 pieces", std::string(fixture.start_drain(6).get_message()));
}

TEST(RackOutageTest, AServerCannotMoveOutOfARackThatTheReplicasNeed) {
  RackFixture fixture(make_rack_outage_options(9, 3));
  for (const ServerId id : {0, 3, 6}) fixture.restart_in_rack(id, 1);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(6, proto::DOWN, 10s));
  fixture.restart_in_rack(6, 0);
  fixture.wait_until_survives("any 2 servers, or any rack");
}

// Racks of 5, 2 and 1 servers. Without servers 1 and 4, a stripe needs server 2.
class UnequalRackTest : public testing::Test {
 protected:
  void SetUp() override {
    fixture.add_rack(0, 3);
    ASSERT_NO_FATAL_FAILURE(fixture.wait_until_survives("any 2 servers, or any rack"));
  }

  void expect_writes_without_second_rack() {
    for (const ServerId id : {1, 4}) fixture.cluster.crash_server(id);
    EXPECT_EQ(fixture.add_file_within_rack_limit().get_message(), "");
    fixture.expect_contents();
  }

  RackFixture fixture{make_rack_outage_options(5, 3)};
};

TEST_F(UnequalRackTest, AServerInMaintenanceTakesTheWritesThatNeedItsRack) {
  ASSERT_EQ(fixture.start_maintenance(2).get_message(), "");
  expect_writes_without_second_rack();
}

TEST_F(UnequalRackTest, AServerOnProbationTakesTheWritesThatNeedItsRack) {
  for (int cycle = 0; cycle < 2; ++cycle) {
    fixture.cluster.crash_server(2);
    fixture.run_for(12s);
    fixture.cluster.start_server(2);
    fixture.run_for(5s);
  }
  ASSERT_TRUE(fixture.cluster.get_status()->servers(2).is_on_probation());
  expect_writes_without_second_rack();
}

// Expected to fail: to the servers, this is the same as a cut between two racks.
TEST(RackOutageKnownIssueTest, AnUnreachableOneOfTwoRacksIsDown) {
  RackFixture fixture(make_rack_outage_options(15, 3));
  ASSERT_TRUE(fixture.lose_servers(fixture.list_rack_of(2)));
  block_data_addresses(fixture, fixture.list_rack_of(0), fixture.list_rack_of(1));
  const bool is_down = fixture.cluster.wait_for_server_state(1, proto::DOWN, 1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_down), "is_down");
}

TEST(ReturningServerTest, ItsObsoletePiecesDelayNoWrite) {
  RackFixture fixture({.server_count = 5, .drive_size = 128 * kMiB});
  fixture.create_file("small", kBlockSize);
  fixture.fill_to_fraction(0.9);
  fixture.cluster.crash_server(4);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(4, proto::OUT));
  fixture.run_for(1min);
  const uint64_t available_bytes = fixture.get_capacity().available_bytes();
  fixture.cluster.start_server(4);
  for (int count = 0; count < 8; ++count) {
    fixture.run_for(3s);  // The client returns its spare credit.
    const TimePoint start_time = fixture.get_time();
    ASSERT_NO_FATAL_FAILURE(fixture.write_and_sync("small", 0, kBlockSize));
    EXPECT_LT(fixture.get_time() - start_time, 1s) << count;
    EXPECT_NEAR(fixture.cluster.get_status()->available_bytes(), available_bytes, kMiB) << count;
  }
}

}  // namespace
}  // namespace dcfs
