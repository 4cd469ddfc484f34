#include "admin/service_modes.h"
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

// Like an egress rule: the leader of `raft_group` cannot connect to the data port of any server. Returns the leader.
ServerId block_data_ports_for_leader(SimulatedCluster& cluster, RaftGroupId raft_group) {
  const ServerId leader = cluster.find_leader(raft_group);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    if (id == leader) continue;
    cluster.get_simulator().set_address_blocked(cluster.get_server(leader).host,
                                                cluster.get_server(id).record.data_address(), true);
  }
  return leader;
}

void block_relays_outside_shard(SimulatedCluster& cluster, ServerId leader) {
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    const SimulatedServer& server = cluster.get_server(id);
    if (std::ranges::count(server.control->list_replicas(), get_raft_group_of_shard(0),
                           &proto::ReplicaReport::raft_group_id) > 0)
      continue;
    cluster.get_simulator().set_address_blocked(cluster.get_server(leader).host, server.record.address(), true);
  }
}

bool wait_until_empty(SimulatedCluster& cluster, Duration timeout) {
  return cluster.wait_for_status([](const auto& status) { return status.used_raw_bytes() == 0; }, timeout);
}

TEST(CutOffLeaderTest, TheManagerStartsARebuildThroughRelays) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  fixture.fill_to_fraction(0.2);
  ASSERT_TRUE(fixture.set_setting("rebuild.grace_period", "3s").is_ok());
  const ServerId leader = block_data_ports_for_leader(fixture.cluster, kManagerRaftGroup);
  fixture.cluster.wipe_server(11);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(11, proto::OUT));
  EXPECT_TRUE(fixture.cluster.wait_until_healthy(2min));
  EXPECT_EQ(fixture.cluster.find_leader(kManagerRaftGroup), leader);
  fixture.expect_contents();
}

TEST(CutOffLeaderTest, AShardDeletesPiecesThroughRelays) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  fixture.create_file("file", 8 * kMiB);
  fixture.run_for(1min);
  block_data_ports_for_leader(fixture.cluster, get_raft_group_of_shard(0));
  fixture.remove_file("file");
  EXPECT_TRUE(wait_until_empty(fixture.cluster, 1min));
}

TEST(CutOffLeaderTest, AShardAvoidsRelaysThatItCannotReach) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  fixture.create_file("file", 8 * kMiB);
  fixture.run_for(1min);
  block_relays_outside_shard(fixture.cluster, block_data_ports_for_leader(fixture.cluster, get_raft_group_of_shard(0)));
  fixture.remove_file("file");
  EXPECT_TRUE(wait_until_empty(fixture.cluster, 35s));
}

TEST(CutOffLeaderTest, AShardNeedsNoRelayOnceTheDirectRouteWorksAgain) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  fixture.create_file("first", 8 * kMiB);
  const ServerId leader = block_data_ports_for_leader(fixture.cluster, get_raft_group_of_shard(0));
  fixture.remove_file("first");
  fixture.run_for(1min);
  ASSERT_TRUE(wait_until_empty(fixture.cluster, 1min));
  fixture.cluster.get_simulator().unblock_all_links();
  fixture.create_file("second", 8 * kMiB);
  fixture.run_for(1min);
  block_relays_outside_shard(fixture.cluster, leader);
  fixture.remove_file("second");
  EXPECT_TRUE(wait_until_empty(fixture.cluster, 5s));
}

TEST(CutOffLeaderTest, AShardCompactsThroughRelays) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  ASSERT_TRUE(fixture.set_setting("compaction.quiet_period", "5s").is_ok());
  block_data_ports_for_leader(fixture.cluster, get_raft_group_of_shard(0));
  for (int index = 0; index < 8; ++index) {
    fixture.create_file(std::to_string(index), 100);
    for (uint64_t offset = 100; offset < 5000; offset += 100)
      fixture.write_and_sync(std::to_string(index), offset, 100);
  }
  fixture.run_for(2min);
  for (int index = 0; index < 8; ++index) EXPECT_EQ(fixture.list_extents(std::to_string(index)).size(), 1);
  fixture.expect_contents();
}

TEST(CutOffLeaderTest, TheManagerSearchesForMissingStripesThroughRelays) {
  SpaceBudgetFixture fixture(
      {.server_count = 14, .drives_per_server = 3, .drive_size = 64 * kMiB, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.create_file("file", 8 * kMiB);
  const ServerId leader = block_data_ports_for_leader(cluster, kManagerRaftGroup);
  const auto status = *cluster.get_status();
  std::vector<ServerId> restarted_servers;
  for (ServerId id = 0; restarted_servers.size() < 3; ++id) {
    if (std::ranges::count(status.replica_servers(), id) == 0) restarted_servers.push_back(id);
  }
  for (int index = 0; index < 20; ++index) fixture.create_file(std::to_string(index), 100);
  for (const ServerId id : restarted_servers) cluster.crash_server(id);
  fixture.run_for(5s);
  for (const ServerId id : restarted_servers) cluster.begin_server_start(id);
  fixture.run_for(5s);
  EXPECT_TRUE(cluster.wait_until_healthy(3min));
  EXPECT_EQ(cluster.find_leader(kManagerRaftGroup), leader);
}

TEST(CutOffLeaderTest, AShardLeaderWithoutALinkToTheManagersLeaderEntersMaintenance) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.run_for(1min);
  const ServerId shard_leader = cluster.find_leader(get_raft_group_of_shard(0));
  const std::string& shard_host = cluster.get_server(shard_leader).host;
  const std::string& manager_host = cluster.get_server(cluster.find_leader(kManagerRaftGroup)).host;
  ASSERT_NE(shard_host, manager_host);
  cluster.get_simulator().set_link_blocked(shard_host, manager_host, true);
  cluster.get_simulator().set_link_blocked(manager_host, shard_host, true);
  fixture.run_for(3min);
  ASSERT_TRUE(cluster.wait_until_healthy());
  ASSERT_EQ(cluster.find_leader(get_raft_group_of_shard(0)), shard_leader);
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  EXPECT_EQ(cluster.run(client, [&] { return enter_maintenance(*client.cluster, shard_leader, 1min); }).get_message(),
            "");
}

}  // namespace
}  // namespace dcfs
