// Clusters whose racks are not failure domains. Server i is in rack i % rack_count.
#include "admin/upgrade/upgrade.h"
#include "cluster/recovery/witness_set.h"
#include "simulation/system/support/rack_fixture.h"

namespace dcfs {
namespace {

constexpr std::string_view kRackAndServer = "any 3 servers, or any rack and 1 more server";
constexpr std::string_view kRackOnly = "any 2 servers, or any rack";
constexpr char kLimitKey[] = "layout.max_pieces_per_rack";

SimulatedClusterOptions make_placement_rack_options(uint32_t server_count, uint32_t placement_rack_count) {
  return {.server_count = server_count,
          .placement_rack_count = placement_rack_count,
          .drive_size = 32 * kMiB,
          .settings = {{"layout.piece_size", "64KiB"}, {"metadata.shards", "2"}}};
}

SimulatedClusterOptions make_eight_rack_options() {
  SimulatedClusterOptions options = make_placement_rack_options(32, 8);
  options.settings.insert({{"layout.parity_pieces", "3"}, {kLimitKey, "2"}, {"rebuild.rack_grace_period", "30s"}});
  return options;
}

TEST(PlacementRackTest, TheLossOfARackAndAServerAtNinetyPercentFailsNoCall) {
  RackFixture fixture(make_eight_rack_options());
  EXPECT_EQ(describe_survivable_losses(*fixture.cluster.get_status()), kRackAndServer);
  EXPECT_GE(fixture.get_capacity().total_bytes(), 0.58 * fixture.cluster.get_status()->raw_bytes());
  ASSERT_NO_FATAL_FAILURE(fixture.fill_to_fraction(0.9));
  std::vector<ServerId> lost_servers = fixture.list_rack_of(fixture.cluster.find_leader(kManagerRaftGroup));
  lost_servers.push_back(lost_servers.front() + 1);
  fixture.expect_contents_without(lost_servers);
  ASSERT_NO_FATAL_FAILURE(fixture.overwrite_checkpoint_for(40s));
  fixture.wait_until_survives(kRackAndServer);
  fixture.expect_contents_without(fixture.list_rack_of(lost_servers.front() + 2));
}

TEST(PlacementRackTest, RepeatedRestartsOfASwitchMoveNoPieceAndNoReplica) {
  RackFixture fixture(make_eight_rack_options());
  fixture.fill_to_fraction(0.05);
  const std::set<ReplicaId> replica_ids = fixture.list_replica_ids();
  const std::vector<ServerId> rack = fixture.list_rack_of(fixture.cluster.find_leader(kManagerRaftGroup));
  for (const bool is_isolated : {true, false, true, false, true, false}) {
    for (const ServerId id : rack)
      fixture.cluster.get_simulator().set_host_isolated(fixture.cluster.get_server(id).host, is_isolated);
    ASSERT_NO_FATAL_FAILURE(fixture.overwrite_checkpoint_for(is_isolated ? 20s : 8s));
  }
  fixture.wait_until_survives(kRackAndServer);
  const auto status = fixture.cluster.get_status();
  EXPECT_EQ(status->rebuilt_bytes(), 0);
  EXPECT_EQ(fixture.list_replica_ids(), replica_ids);
  for (const auto& server : status->servers()) EXPECT_FALSE(server.is_on_probation());
}

TEST(PlacementRackTest, AnUpgradedClusterWithoutRacksAdoptsTheLimitAndAThirdParityPiece) {
  SimulatedClusterOptions options = make_placement_rack_options(24, 0);
  options.settings[std::string(kFeatureLevelKey)] = "3";
  RackFixture fixture(options);
  fixture.fill_to_fraction(0.15);
  for (ServerId id = 0; id < 24; ++id) fixture.restart_in_rack(id, id / 3);
  EXPECT_EQ(fixture.set_setting(kLimitKey, "2").get_code(), ErrorCode::kInvalidArgument);
  SimulatedClient& administrator = fixture.cluster.add_rpc_client(Role::kAdministrator);
  ASSERT_TRUE(fixture.cluster.run(administrator, [&] { return finalize_upgrade(*administrator.cluster); }).is_ok());
  fixture.run_for(2s);
  EXPECT_FALSE(fixture.cluster.get_status()->loss_tolerance().has_server_count_with_rack());
  ASSERT_EQ(fixture.set_setting(kLimitKey, "2").get_message(), "");
  fixture.overwrite_checkpoint_for(5s);
  fixture.wait_until_survives(kRackOnly);
  ASSERT_EQ(fixture.set_setting("layout.parity_pieces", "3").get_message(), "");
  fixture.wait_until_survives(kRackAndServer);
  fixture.expect_contents_without({0, 1, 2, 3});
}

TEST(PlacementRackTest, AClusterWhoseRacksAreFailureDomainsAdoptsTheLimit) {
  SimulatedClusterOptions options = make_placement_rack_options(18, 0);
  options.rack_count = 6;
  RackFixture fixture(options);
  fixture.fill_to_fraction(0.3);
  EXPECT_EQ(describe_survivable_losses(*fixture.cluster.get_status()), "any 2 racks");
  const uint64_t total_bytes = fixture.get_capacity().total_bytes();
  ASSERT_EQ(fixture.set_setting(kLimitKey, "2").get_message(), "");
  for (ServerId id = 0; id < 18; ++id) {
    fixture.restart_in_rack(id, id % 6);
    fixture.overwrite_checkpoint_for(1s);
    EXPECT_GE(fixture.get_capacity().total_bytes(), total_bytes);
  }
  fixture.wait_until_survives(kRackOnly);
  EXPECT_NEAR(fixture.get_capacity().total_bytes(), 2 * total_bytes, kKiB);
  for (const auto& witness : get_witness_set(fixture.get_map()).witnesses())
    EXPECT_EQ(witness.failure_domain(), witness.server_id());
  fixture.expect_contents_without(fixture.list_rack_of(0));
}

TEST(PlacementRackTest, StripesThatAreTooWideForTheRacksAreRewrittenIfTheyFit) {
  RackFixture fixture(make_placement_rack_options(12, 4));
  fixture.fill_to_fraction(0.85);
  EXPECT_EQ(fixture.set_setting(kLimitKey, "2").get_code(), ErrorCode::kNoSpace);
  for (int index = 0; index < 15; ++index) fixture.remove_file(std::to_string(index));
  fixture.run_for(30s);
  ASSERT_EQ(fixture.set_setting(kLimitKey, "2").get_message(), "");
  fixture.wait_until_survives(kRackOnly);
  EXPECT_EQ(fixture.cluster.get_status()->current_code().data_count(), 4);
  fixture.expect_contents_without(fixture.list_rack_of(0));
}

TEST(PlacementRackTest, PiecesAndReplicasFollowServersThatChangeTheirRack) {
  RackFixture fixture(make_eight_rack_options());
  fixture.fill_to_fraction(0.1);
  // Servers 0 to 6 have the manager's replicas.
  for (const ServerId id : {1, 2, 3}) fixture.restart_in_rack(id, 0);
  ASSERT_EQ(fixture.start_drain(4).get_message(), "");
  fixture.wait_until_survives(kRackAndServer);
  std::vector<ServerId> lost_servers = fixture.list_rack_of(0);
  lost_servers.push_back(5);
  fixture.expect_contents_without(lost_servers);
}

}  // namespace
}  // namespace dcfs
