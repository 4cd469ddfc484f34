// A trial cluster was erased and initialized again, with the same credentials and addresses. What is left of it must
// not reach the data of the present one.
#include <gmock/gmock.h>

#include "admin/bootstrap.h"
#include "cluster/recovery/generation.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr RaftGroupId kRootShardGroup = get_raft_group_of_shard(0);

// Its terms are above those of a new cluster, because it was restarted.
struct TrialRemains {
  TrialRemains() {
    RecoveryFixture trial(2);
    trial.write_directories("/trial-", 3);
    const std::vector<ServerId> servers = trial.list_running_servers();
    trial.crash_servers(servers);
    trial.start_servers(servers);
    EXPECT_TRUE(trial.cluster.wait_until_healthy());
    EXPECT_TRUE(trial.back_up().is_ok());
    std::filesystem::copy_file(trial.backup_path, backup_path);
    const std::array voters{trial.list_voters(kManagerRaftGroup).back(), trial.list_voters(kRootShardGroup).back()};
    trial.crash_servers(servers);
    for (const ServerId id : voters) directories.push_back(trial.cluster.get_server(id).engine);
  }

  const raft::TemporaryDirectory directory;
  const std::filesystem::path backup_path = directory.get_path() / "backup";
  std::vector<SimulatedKeyValueEngine> directories;  // By Raft group: that of a server with a replica of it.
};

class EarlierInitTest : public testing::Test, public TrialRemains, public RecoveryFixture {
 protected:
  EarlierInitTest() { write_directories("/production-", 3); }

  // Returns a stopped server with the trial's replica of `raft_group`.
  ServerId add_trial_server(RaftGroupId raft_group) {
    const ServerId id = cluster.add_server();
    cluster.crash_server(id);
    cluster.get_server(id).engine.restore(directories.at(raft_group));
    return id;
  }

  void lose_quorum(RaftGroupId raft_group) {
    std::vector<ServerId> voters = list_voters(raft_group);
    voters.resize(3);
    erase_stores(voters, fmt::format("{}-", raft_group));
    run_for(5s);
  }

  Status recover_on_running_servers() { return run_recovery(make_options(false, list_running_servers())); }

  void expect_production_files() { EXPECT_THAT(list_differences(read_tree(), expected), IsEmpty()) << output; }
};

TEST_F(EarlierInitTest, ItsReplicaOfTheManagerWinsNoElectionAfterAPowerCut) {
  const ServerId trial_server = add_trial_server(kManagerRaftGroup);
  const std::vector<ServerId> servers = list_running_servers();
  crash_servers(servers);
  start_servers({trial_server, 0, 1, 2, 3});
  run_for(10s);
  for (const ServerId id : servers) {
    if (id > 3) cluster.start_server(id);
  }
  run_for(10s);
  cluster.crash_server(trial_server);
  ASSERT_TRUE(cluster.wait_until_healthy());
  expect_production_files();
}

// The parameters are the Raft group that loses its quorum, and whether the trial's server has seen the present map.
class EarlierReplicaTest : public EarlierInitTest, public testing::WithParamInterface<std::tuple<RaftGroupId, bool>> {};

INSTANTIATE_TEST_SUITE_P(Cases, EarlierReplicaTest,
                         testing::Combine(testing::Values(kManagerRaftGroup, kRootShardGroup), testing::Bool()));

TEST_P(EarlierReplicaTest, IsNoSourceOfARecovery) {
  const auto [raft_group, has_seen_map] = GetParam();
  const ServerId trial_server = add_trial_server(raft_group);
  if (has_seen_map) {
    cluster.start_server(trial_server);
    run_for(10s);
    cluster.crash_server(trial_server);
  }
  lose_quorum(raft_group);
  cluster.start_server(trial_server);
  run_for(5s);
  EXPECT_THAT(recover_on_running_servers().get_message(),
              testing::AllOf(HasSubstr("different `dcfs init`"), HasSubstr(fmt::format("server {}", trial_server))));
  cluster.crash_server(trial_server);
  ASSERT_EQ(recover_on_running_servers().get_message(), "");
  expect_production_files();
}

class EarlierBackupTest : public EarlierInitTest, public testing::WithParamInterface<RaftGroupId> {};

INSTANTIATE_TEST_SUITE_P(RaftGroups, EarlierBackupTest, testing::Values(kManagerRaftGroup, kRootShardGroup));

TEST_P(EarlierBackupTest, IsRefused) {
  lose_quorum(GetParam());
  recovery::RecoveryOptions options = make_options(true);
  options.backup_path = TrialRemains::backup_path;
  EXPECT_THAT(run_recovery(options).get_message(),
              testing::AllOf(HasSubstr("different `dcfs init`"), HasSubstr("the backup")));
  ASSERT_EQ(recover_quorum().get_message(), "");
  expect_production_files();
}

// A server of 0.2.0 joined the lineage of any map, and did not store that of the replicas which it had.
void overwrite_lineage_id(RecoveryFixture& fixture, ServerId id, uint64_t lineage_id) {
  SimulatedKeyValueEngine& engine = fixture.cluster.get_server(id).engine;
  const Status status = fixture.cluster.run(fixture.cluster.get_administrator(), [&]() -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(const auto store, co_await engine.open_store("generations"));
    proto::KnownServers servers;
    servers.set_lineage_id(lineage_id);
    WriteBatch batch;
    batch.put("k", servers.SerializeAsString());
    store->write(batch);
    co_return co_await store->sync();
  });
  ASSERT_EQ(status.get_message(), "");
}

TEST(UnrecordedLineageTest, OwnReplicasAreSourcesAlthoughTheirServersFollowedAnAccidentalInit) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/5));
  ASSERT_TRUE(fixture.back_up().is_ok());
  fixture.write_directories("/d", 3);
  fixture.run_for(1s);
  fixture.crash_servers({3, 4});
  fixture.erase_stores({0, 1, 2}, "");
  for (const ServerId id : {3, 4}) overwrite_lineage_id(fixture, id, 1);
  fixture.start_servers({3, 4});
  ASSERT_EQ(fixture.run_recovery(fixture.make_options(true, fixture.list_running_servers())).get_message(), "");
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST_F(EarlierInitTest, ItsReplicaOfTheManagerIsNoSourceAlthoughItsServerHasJoinedThePresentLineage) {
  const ServerId trial_server = add_trial_server(kManagerRaftGroup);
  overwrite_lineage_id(*this, trial_server, *find_lineage_id(cluster.get_administrator().cluster->get_map()));
  lose_quorum(kManagerRaftGroup);
  cluster.start_server(trial_server);
  EXPECT_THAT(recover_on_running_servers().get_message(), HasSubstr("different `dcfs init`"));
}

// Creates the manager with the replica ids 1 to 5, as the `init` of 0.2.0 did.
void create_sequential_replicas(SimulatedCluster& cluster, SimulatedClient& client) {
  proto::CreateReplica::Request request;
  for (ServerId id = 0; id < 5; ++id) {
    proto::RaftMember& member = *request.add_initial_members();
    member.set_server_id(id);
    member.set_replica_id(id + 1);
    member.set_address(cluster.get_server(id).record.address());
  }
  for (const proto::RaftMember& member : request.initial_members()) {
    request.set_replica_id(member.replica_id());
    const auto create = [&] { return client.endpoint->call<proto::CreateReplica>(member.address(), request); };
    ASSERT_TRUE(cluster.run(client, create).is_ok());
  }
  cluster.get_simulator().run_for(5s);
}

void erase_and_initialize(RecoveryFixture& fixture, bool erases_drives, bool has_sequential_ids = false,
                          const std::vector<proto::SettingRecord>& settings = {}) {
  SimulatedCluster& cluster = fixture.cluster;
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  std::vector<Address> addresses;
  for (const ServerId id : servers) {
    if (erases_drives) cluster.wipe_server(id);
    addresses.push_back(cluster.get_server(id).record.address());
  }
  fixture.erase_stores(servers, "");
  SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
  if (has_sequential_ids) create_sequential_replicas(cluster, client);
  const auto initialize = [&] { return initialize_cluster(*client.cluster, addresses, settings, 1min); };
  ASSERT_EQ(cluster.run(client, initialize).get_message(), "");
}

// Returns the directory of a server with replica 5 of a manager that was never upgraded. Its term is high.
SimulatedKeyValueEngine make_sequential_trial_directory() {
  RecoveryFixture trial(RecoveryFixture::make_deployment_options(/*seed=*/2, /*server_count=*/5));
  proto::SettingRecord level;
  level.set_key(std::string(kFeatureLevelKey));
  level.set_value(std::to_string(kBaseFeatureLevel.number));
  erase_and_initialize(trial, /*erases_drives=*/true, /*has_sequential_ids=*/true, {level});
  const std::vector<ServerId> servers = trial.list_running_servers();
  for (int count = 0; count < 12; ++count) {
    trial.crash_servers(servers);
    trial.start_servers(servers);
    trial.run_for(5s);
  }
  trial.crash_servers(servers);
  return trial.cluster.get_server(4).engine;
}

class SequentialReplicaIdTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(ServerCounts, SequentialReplicaIdTest, testing::Values(5, 12));

TEST_P(SequentialReplicaIdTest, AReplicaOfAnotherSuchInitWinsNoElectionAfterAPowerCut) {
  const SimulatedKeyValueEngine trial_directory = make_sequential_trial_directory();
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(/*seed=*/1, GetParam()));
  SimulatedCluster& cluster = fixture.cluster;
  ASSERT_NO_FATAL_FAILURE(erase_and_initialize(fixture, /*erases_drives=*/true, /*has_sequential_ids=*/true));
  fixture.writer = TestClient(cluster);
  fixture.write_file("/production", kMiB);
  fixture.run_for(1min);

  const std::vector<ServerId> servers = fixture.list_running_servers();
  const ServerId trial_server = cluster.add_server();
  cluster.crash_server(trial_server);
  cluster.get_server(trial_server).engine.restore(trial_directory);
  fixture.crash_servers(servers);
  fixture.start_servers({trial_server, 0, 1, 2, 3});
  fixture.run_for(10s);
  fixture.start_servers({servers.begin() + 4, servers.end()});
  fixture.run_for(10s);
  cluster.crash_server(trial_server);
  fixture.run_for(10s);
  const ClusterMap& map = cluster.add_rpc_client().cluster->get_map();
  for (const auto& member : map.get_raft_groups().find(kManagerRaftGroup)->members()) EXPECT_GT(member.replica_id(), 5);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(ReusedDriveTest, ABackupOfTheEarlierInitIsRefusedWithoutAnyReplica) {
  RecoveryFixture fixture;
  ASSERT_TRUE(fixture.back_up().is_ok());
  ASSERT_NO_FATAL_FAILURE(erase_and_initialize(fixture, /*erases_drives=*/false));
  TestClient writer(fixture.cluster);
  const auto write = [](FileSystem& files) { return write_file(files, kRootInode, "file", make_test_data(kMiB, 1)); };
  ASSERT_TRUE(writer.run(write).is_ok());
  fixture.erase_stores(fixture.list_running_servers(), "");
  EXPECT_THAT(fixture.restore().get_message(), HasSubstr("pieces of another `dcfs init`"));
}

TEST(ReplacedDriveTest, ABackupOfTheEarlierInitRequiresAnOption) {
  RecoveryFixture fixture;
  ASSERT_TRUE(fixture.back_up().is_ok());
  ASSERT_NO_FATAL_FAILURE(erase_and_initialize(fixture, /*erases_drives=*/true));
  TestClient writer(fixture.cluster);
  const auto write = [](FileSystem& files) { return write_file(files, kRootInode, "file", make_test_data(kMiB, 1)); };
  ASSERT_TRUE(writer.run(write).is_ok());
  fixture.erase_stores(fixture.list_running_servers(), "");
  recovery::RecoveryOptions options = fixture.make_options(true);
  EXPECT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("--trust-backup"));
  options.target = recovery::RecoveryTarget::kMove;
  EXPECT_THAT(fixture.run_recovery(options).get_message(), HasSubstr("--trust-backup"));
  options.trusts_backup = true;
  EXPECT_EQ(fixture.run_recovery(options).get_message(), "");
}

TEST(EarlierClientTest, ItsDescriptorsChangeNoFileOfThePresentCluster) {
  RecoveryFixture fixture;
  const InodeId trial_inode = fixture.write_file("/trial", 100);
  const auto handle = fixture.writer.open(trial_inode, kWritable);
  ASSERT_NO_FATAL_FAILURE(erase_and_initialize(fixture, /*erases_drives=*/true));
  TestClient writer(fixture.cluster);
  const Buffer data = make_test_data(kKiB, 1);
  const auto inode = writer.run([&](FileSystem& files) { return write_file(files, kRootInode, "production", data); });
  ASSERT_EQ(*inode, trial_inode);
  fixture.run_for(30s);

  const TimePoint start_time = fixture.cluster.get_simulator().get_time();
  EXPECT_EQ(fixture.writer.write(handle, 0, "trial").get_status().to_errno(), EIO);
  EXPECT_THAT(fixture.writer.remove("production").get_message(), HasSubstr("another `dcfs init`"));
  EXPECT_LT(fixture.cluster.get_simulator().get_time() - start_time, 1s);
  EXPECT_TRUE(fixture.read_tree() == (Tree{{"/production", std::string(data.get_string_view())}}));
}

TEST(LineageChangeTest, AReplicaThatThisProcessCreatedKeepsItsLineage) {
  RecoveryFixture fixture;
  SimulatedClient& client = fixture.cluster.get_administrator();
  const Address address = fixture.cluster.get_server(fixture.list_voters(kRootShardGroup).front()).record.address();
  const uint64_t lineage_id = *find_lineage_id(client.cluster->get_map());
  proto::AnnounceGenerations::Request request;
  proto::RaftGeneration& generation = *request.add_generations();
  generation.set_raft_group_id(RecoveryFixture::kGroupCount);
  generation.set_first_term(kTermsPerGeneration);
  generation.set_lineage_id(lineage_id + 1);
  const auto announce = [&] { return client.endpoint->call<proto::AnnounceGenerations>(address, request); };
  ASSERT_TRUE(fixture.cluster.run(client, announce).is_ok());
  const auto survey =
      fixture.cluster.run(client, [&] { return client.endpoint->call<proto::SurveyServer>(address, {}); });
  ASSERT_FALSE(survey->replicas().empty());
  for (const auto& replica : survey->replicas()) EXPECT_EQ(replica.lineage_id(), lineage_id);
}

}  // namespace
}  // namespace dcfs
