// How servers with five seeds find the manager, and refuse its earlier generations. See docs/design/recovery.md.
#include "cluster/recovery/generation.h"

#include <gmock/gmock.h>

#include "admin/service_modes.h"
#include "common/hash.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::IsEmpty;

#define ASSERT_OK(expression) ASSERT_EQ((expression).to_string(), Status().to_string()) << fixture.output

const std::vector<ServerId> kSeeds{0, 1, 2, 3, 4};
const std::vector<ServerId> kOthers{5, 6, 7, 8, 9, 10, 11};

bool has_old_manager_replica(RecoveryFixture& fixture) {
  return std::ranges::any_of(fixture.list_running_servers(), [&](ServerId id) {
    return std::ranges::any_of(fixture.cluster.get_server(id).control->list_replicas(), [](const auto& replica) {
      return replica.raft_group_id() == kManagerRaftGroup && replica.term() != 0 && get_first_term(replica.term()) == 0;
    });
  });
}

Result<proto::WatchMap::Response> fetch_map(RecoveryFixture& fixture, ServerId id) {
  SimulatedClient& client = fixture.cluster.get_administrator();
  return fixture.cluster.run(client, [&] {
    return client.endpoint->call<proto::WatchMap>(fixture.cluster.get_server(id).record.address(), {});
  });
}

bool wait_until_running_servers_are_up(RecoveryFixture& fixture, Duration timeout) {
  // The manager first has to notice a server that does not find it.
  fixture.run_for(5s);
  return fixture.cluster.wait_for_status(
      [&](const auto& status) {
        return std::ranges::all_of(status.servers(), [&](const auto& server) {
          return server.record().state() == proto::UP || !fixture.cluster.get_server(server.record().id()).is_running();
        });
      },
      timeout);
}

// Leaves the seeds stopped.
void move_manager_off_seeds(RecoveryFixture& fixture) {
  for (const ServerId id : kSeeds) {
    fixture.cluster.crash_server(id);
    ASSERT_TRUE(fixture.cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  }
  fixture.run_for(5s);
}

TEST(GenerationTest, ARestartWithoutAnySeedFindsTheManager) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 24));
  fixture.write_directories("/d", 3);
  move_manager_off_seeds(fixture);
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  fixture.start_servers(servers);
  fixture.run_for(5s);
  for (const ServerId id : servers) EXPECT_TRUE(fetch_map(fixture, id).is_ok()) << "server " << id;
  ASSERT_TRUE(wait_until_running_servers_are_up(fixture, 5s));

  // This seed knows only replicas that have moved since. Blank servers and new clients know only the seeds.
  fixture.start_servers({0});
  const ServerId blank_server = fixture.cluster.add_server();
  EXPECT_TRUE(fixture.cluster.wait_for_server_state(blank_server, proto::UP, 15s));
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(GenerationTest, TheManagerFindsASeedThatHasLostItsDirectory) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 24));
  move_manager_off_seeds(fixture);
  fixture.cluster.wipe_server(4);
  fixture.start_servers({4});
  EXPECT_TRUE(fixture.cluster.wait_for_server_state(4, proto::UP, 15s));
}

TEST(GenerationTest, AManagerThatIsRestoredWithoutAnySeedIsFound) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  ASSERT_OK(fixture.back_up());
  fixture.crash_servers(kSeeds);
  ASSERT_OK(fixture.run_recovery(fixture.make_options(true, {11, 10, 9})));
  EXPECT_TRUE(wait_until_running_servers_are_up(fixture, 1s));
}

TEST(GenerationTest, ReplicasThatAreTheirOwnSeedsFormNoSecondManager) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  fixture.run_for(2s);
  fixture.crash_servers(kSeeds);
  ASSERT_OK(fixture.run_recovery(fixture.make_options(true, kOthers)));
  fixture.run_for(1min);

  for (const ServerId id : kSeeds) fixture.cluster.begin_server_start(id);
  EXPECT_FALSE(fixture.cluster.get_simulator().run_until([&] { return has_old_manager_replica(fixture); }, 10s));
  EXPECT_THAT(*fixture.cluster.get_server(0).engine.list_stores(),
              testing::Contains(testing::StartsWith("superseded-")));
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(GenerationTest, AManagerThatRanBehindAPartitionWithAllSeedsEnds) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  ASSERT_OK(fixture.back_up());
  fixture.crash_servers(kSeeds);
  ASSERT_OK(fixture.run_recovery(fixture.make_options(true, kOthers)));
  fixture.set_partition(kSeeds, kOthers);
  fixture.start_servers(kSeeds);
  fixture.run_for(1min);
  ASSERT_TRUE(has_old_manager_replica(fixture));

  fixture.cluster.get_simulator().unblock_all_links();
  EXPECT_TRUE(fixture.cluster.get_simulator().run_until([&] { return !has_old_manager_replica(fixture); }, 10s));
  EXPECT_TRUE(wait_until_running_servers_are_up(fixture, 15s));
}

TEST(GenerationTest, RestartedServersRefuseTheMapOfASupersededManager) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 15));
  const std::vector<ServerId> lost_servers{0, 1, 2};
  const std::vector<ServerId> late_servers{3, 4};
  fixture.crash_servers(lost_servers);
  ASSERT_OK(fixture.recover_quorum());
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  ASSERT_TRUE(fixture.run_fsck().is_clean());
  for (int count = 0; count < 3; ++count) fixture.cluster.add_server();
  fixture.run_for(1min);
  fixture.write_directories("/d", 6);

  std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  fixture.start_servers(lost_servers);
  fixture.run_for(5s);
  ASSERT_TRUE(has_old_manager_replica(fixture));
  std::erase_if(servers, [&](ServerId id) { return std::ranges::count(late_servers, id) > 0; });
  fixture.start_servers(servers);
  for (int count = 0; count < 100; ++count, fixture.run_for(250ms)) {
    for (const ServerId id : servers) {
      const auto response = fetch_map(fixture, id);
      const uint64_t epoch = response.is_ok() ? response->delta().epoch() : 0;
      ASSERT_TRUE(epoch == 0 || epoch >= kTermsPerGeneration) << "server " << id << " has epoch " << epoch;
    }
  }
  EXPECT_FALSE(has_old_manager_replica(fixture));
  fixture.start_servers(late_servers);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(GenerationTest, ServersWithoutTheirStoreOfGenerationsDeleteNothingForASupersededManager) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 22));
  const std::vector<ServerId> lost_servers{0, 1, 2};
  fixture.crash_servers(lost_servers);
  recovery::RecoveryOptions options = fixture.make_options(false);
  options.is_forced = true;  // Otherwise the lost servers stay witnesses, and no drain ends.
  ASSERT_OK(fixture.run_recovery(options));
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  // Each drain moves slots to drives for which the superseded group table does not list them.
  SimulatedClient& client = fixture.cluster.add_rpc_client(Role::kAdministrator);
  for (const ServerId id : {18, 19, 20, 21}) {
    ASSERT_OK(fixture.cluster.run(client, [&] { return set_service_mode(*client.cluster, {id}, proto::DRAINING); }));
    ASSERT_OK(fixture.cluster.run(client, [&] { return wait_until_drained(*client.cluster, {id}, 10min); }));
  }
  ASSERT_TRUE(fixture.run_fsck().is_clean());
  fixture.write_directories("/d", 6);

  const std::vector<ServerId> late_servers = fixture.list_voters(kManagerRaftGroup);
  std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  fixture.start_servers(lost_servers);
  fixture.run_for(5s);
  ASSERT_TRUE(has_old_manager_replica(fixture));
  std::erase_if(servers, [&](ServerId id) { return std::ranges::count(late_servers, id) > 0; });
  fixture.erase_stores(servers, "generations");
  fixture.run_for(1min);
  EXPECT_FALSE(has_old_manager_replica(fixture));
  fixture.start_servers(late_servers);
  fixture.run_for(30s);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
  EXPECT_TRUE(fixture.cluster.wait_until_healthy());
}

// The new manager's leader first has the old manager's map, which leads to the old shard.
TEST(GenerationTest, TheManagerDoesNotPublishTheMembersOfASupersededShard) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(1, 16));
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  std::vector<ServerId> lost_servers = fixture.list_voters(get_raft_group_of_shard(0));
  for (const ServerId id : {0, 1, 2}) {
    if (std::ranges::count(lost_servers, id) == 0) lost_servers.push_back(id);
  }
  fixture.crash_servers(lost_servers);
  recovery::RecoveryOptions options = fixture.make_options(true, fixture.list_running_servers());
  options.is_forced = true;  // The lost servers are half of all, and include the lowest id.
  ASSERT_OK(fixture.run_recovery(options));
  fixture.run_for(5s);

  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  fixture.start_servers(lost_servers);
  fixture.run_for(5s);
  ASSERT_TRUE(has_old_manager_replica(fixture));
  fixture.erase_stores(servers, "generations");
  fixture.run_for(30s);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(GenerationTest, AClientStopsUsingItsMapOnceAServerKnowsOfALaterManager) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  const ClusterMap& map = fixture.writer.get_client().cluster->get_map();
  ASSERT_TRUE(map.is_group_writable(*map.get_groups().find(1)));
  proto::AnnounceGenerations::Request request;
  request.add_generations()->set_first_term(kTermsPerGeneration);
  request.mutable_generations(0)->set_lineage_id(*find_lineage_id(map));
  SimulatedClient& client = fixture.cluster.get_administrator();
  for (const ServerId id : fixture.list_running_servers()) {
    const Address& address = fixture.cluster.get_server(id).record.address();
    ASSERT_OK(
        fixture.cluster.run(client, [&] { return client.endpoint->call<proto::AnnounceGenerations>(address, request); })
            .get_status());
  }
  fixture.run_for(2s);
  EXPECT_FALSE(map.is_group_writable(*map.get_groups().find(1)));
  EXPECT_TRUE(is_garbage_collection_off(map));
}

TEST(GenerationTest, ARecoveryOfAnEarlierClusterSupersedesNothing) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  fixture.write_directories("/d", 3);
  const ServerId spare = fixture.cluster.add_server();
  SimulatedClient& client = fixture.cluster.get_administrator();
  proto::AnnounceGenerations::Request request;
  for (RaftGroupId id = 0; id < RecoveryFixture::kGroupCount; ++id) {
    proto::RaftGeneration& generation = *request.add_generations();
    generation.set_raft_group_id(id);
    generation.set_first_term(kTermsPerGeneration);
    generation.set_lineage_id(*find_lineage_id(client.cluster->get_map()) + 1);
  }
  const Address& address = fixture.cluster.get_server(spare).record.address();
  ASSERT_OK(
      fixture.cluster.run(client, [&] { return client.endpoint->call<proto::AnnounceGenerations>(address, request); })
          .get_status());
  fixture.cluster.crash_server(spare);
  fixture.cluster.start_server(spare);
  fixture.run_for(30s);

  ASSERT_TRUE(has_old_manager_replica(fixture));
  fixture.write_directories("/e", 3);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

// The stores are as format version 1 leaves them: no server knows its lineage, and the generations have none.
TEST(GenerationTest, ASeedFromAnEarlierClusterSupersedesNothingAtAnUpgrade) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  fixture.write_directories("/d", 3);
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  for (const ServerId id : servers) {
    SimulatedKeyValueEngine& engine = fixture.cluster.get_server(id).engine;
    ASSERT_OK(fixture.cluster.run(fixture.cluster.get_administrator(), [&]() -> Task<Status> {
      DCFS_CO_RETURN_IF_ERROR(co_await engine.delete_store("generations"));
      if (id != 0) co_return Status();
      DCFS_CO_ASSIGN_OR_RETURN(const auto store, co_await engine.open_store("generations"));
      proto::RaftGeneration generation;
      generation.set_first_term(kTermsPerGeneration);
      WriteBatch batch;
      batch.put(std::to_string(kManagerRaftGroup), generation.SerializeAsString());
      store->write(batch);
      co_return co_await store->sync();
    }));
  }
  fixture.start_servers(servers);
  fixture.run_for(30s);

  ASSERT_TRUE(has_old_manager_replica(fixture));
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(GenerationTest, InitsOfFormatVersion1HaveDistinctLineages) {
  std::set<std::optional<uint64_t>> lineage_ids;
  for (const uint64_t format_id : {11, 22}) {
    proto::MapDelta delta;
    delta.add_raft_groups()->set_id(kManagerRaftGroup);
    delta.add_drives()->set_id(1);
    delta.mutable_drives(0)->set_format_id(format_id);
    ClusterMap map;
    map.apply(delta);
    lineage_ids.insert(find_lineage_id(map));
    EXPECT_TRUE(shares_lineage(map, 0));
  }
  EXPECT_EQ(lineage_ids.size(), 2);
}

TEST(GenerationTest, OnlyACopyOfAnInitOfFormatVersion1AcceptsDrivesWithoutALineage) {
  for (const uint64_t original_lineage_id : {11, 22}) {
    proto::MapDelta delta;
    delta.add_raft_groups()->mutable_generation()->set_lineage_id(mix_bits(original_lineage_id + 1));
    delta.add_drives()->set_id(1);
    delta.mutable_drives(0)->set_format_id(11);
    ClusterMap map;
    map.apply(delta);
    EXPECT_EQ(shares_lineage(map, 0), original_lineage_id == 11);
  }
}

// Each restore is a copy, because the drives have moved to other machines.
TEST(GenerationTest, ACopyAcceptsTheServersAndDrivesOfItsOriginal) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options());
  fixture.write_directories("/d", 3);
  ASSERT_OK(fixture.back_up());
  const std::vector<ServerId> moved_servers{0, 1, 2, 3, 4, 5, 6};
  std::vector<ServerId> late_servers{7, 8, 9, 10, 11};
  for (int count = 0; count < 3; ++count) late_servers.push_back(fixture.cluster.add_server());
  fixture.run_for(1min);
  for (int round = 0; round < 2; ++round) {
    fixture.crash_servers(fixture.list_running_servers());
    for (const ServerId id : moved_servers) fixture.cluster.change_address(id);
    fixture.erase_stores(moved_servers, "");
    recovery::RecoveryOptions options = fixture.make_options(true, moved_servers);
    options.target = recovery::RecoveryTarget::kMove;
    ASSERT_OK(fixture.run_recovery(options));
    fixture.start_servers(late_servers);
    fixture.run_for(2min);
    EXPECT_FALSE(has_old_manager_replica(fixture));
    EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
    EXPECT_EQ(fixture.run_fsck().unavailable_stripe_count, 0);
  }
}

TEST(GenerationTest, AClientThatStaysThroughARestoreDropsWhatTheBackupLacks) {
  RecoveryFixture fixture;
  ASSERT_OK(fixture.back_up());
  const ServerId later_server = fixture.cluster.add_server();
  proto::SetSetting::Request request;
  request.set_key("layout.parity_pieces");
  request.set_value("3");
  SimulatedClient& client = fixture.cluster.get_administrator();
  ASSERT_OK(
      fixture.cluster
          .run(client, [&] { return client.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 1min); })
          .get_status());
  fixture.run_for(10s);
  const ClusterMap& map = fixture.writer.get_client().cluster->get_map();
  ASSERT_EQ(map.get_settings().parity_piece_count, 3);
  fixture.cluster.crash_server(later_server);
  fixture.erase_stores(fixture.list_running_servers(), "");

  ASSERT_OK(fixture.restore());
  fixture.run_for(5s);
  ASSERT_EQ(map.get_settings().parity_piece_count, 2);
  EXPECT_EQ(map.get_servers().find(later_server)->state(), proto::OUT);
  EXPECT_EQ(map.make_delta(0).servers_size(), 12);
  fixture.write_directories("/d", 3);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

}  // namespace
}  // namespace dcfs
