// No drive loses pieces because a group table that has never seen it does not list them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/bootstrap.h"
#include "admin/service_modes.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class DriveSurveyTest : public testing::Test, public RecoveryFixture {
 protected:
  Status initialize_servers(const std::vector<ServerId>& servers) {
    std::vector<Address> addresses;
    addresses.reserve(servers.size());
    for (const ServerId id : servers) addresses.push_back(cluster.get_server(id).record.address());
    SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
    Status status = cluster.run(client, [&] { return initialize_cluster(*client.cluster, addresses, {}, 1min); });
    cluster.crash_client(client);
    return status;
  }

  std::vector<ServerId> add_servers(size_t count) {
    std::vector<ServerId> servers(count);
    for (ServerId& id : servers) id = cluster.add_server();
    return servers;
  }

  void crash_servers(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) cluster.crash_server(id);
  }
};

TEST_F(DriveSurveyTest, TheManagerAdoptsTheSlotsOfServersThatMissedTheRestore) {
  write_directories("/d", 6);
  ASSERT_TRUE(back_up().is_ok());
  const std::vector<ServerId> new_servers = add_servers(8);
  run_for(2min);
  crash_servers(new_servers);
  erase_stores(list_running_servers(), "");
  ASSERT_TRUE(restore().is_ok()) << output;
  run_for(30s);
  ASSERT_THAT(read_tree(), testing::Contains(testing::Pair(testing::_, kUnreadable)));
  run_fsck();

  start_servers(new_servers);
  run_for(2min);
  EXPECT_THAT(list_differences(read_tree(), expected), IsEmpty());
  EXPECT_TRUE(cluster.wait_until_healthy());
  EXPECT_TRUE(run_fsck().is_clean());
}

TEST_F(DriveSurveyTest, AServerWhoseHardwareAndAddressAreNewerThanTheBackupReturnsAfterTheRestore) {
  constexpr ServerId kId = 11;
  ASSERT_TRUE(back_up().is_ok());
  SimulatedClient& client = cluster.get_administrator();
  const auto set_mode = [&](proto::ServiceMode mode) {
    return cluster.run(client, [&] { return set_service_mode(*client.cluster, {kId}, mode); });
  };
  ASSERT_TRUE(set_mode(proto::DRAINING).is_ok());
  ASSERT_TRUE(cluster.run(client, [&] { return wait_until_drained(*client.cluster, {kId}, 5min); }).is_ok());
  cluster.wipe_server(kId);
  cluster.change_address(kId);
  run_for(5s);
  cluster.start_server(kId);
  ASSERT_TRUE(cluster.wait_for_server_state(kId, proto::UP));
  ASSERT_TRUE(set_mode(proto::IN_SERVICE).is_ok());
  run_for(3min);
  write_directories("/d", 12);
  cluster.crash_server(kId);
  erase_stores(list_running_servers(), "0-");
  ASSERT_TRUE(restore().is_ok()) << output;
  run_for(10s);
  cluster.start_server(kId);
  run_for(30s);
  const auto status = get_status();
  EXPECT_EQ(status.servers(kId).record().state(), proto::UP);
  EXPECT_EQ(status.servers(kId).record().address(), cluster.get_server(kId).record.address());
}

TEST_F(DriveSurveyTest, AServerThatHasMissedTheRestoreIsRemovedOnlyAfterFsck) {
  constexpr ServerId kId = 11;
  SimulatedClient& client = cluster.get_administrator();
  const auto set_mode = [&](proto::ServiceMode mode) {
    return cluster.run(client, [&] { return set_service_mode(*client.cluster, {kId}, mode); });
  };
  ASSERT_TRUE(set_mode(proto::DRAINING).is_ok());
  ASSERT_TRUE(cluster.run(client, [&] { return wait_until_drained(*client.cluster, {kId}, 5min); }).is_ok());
  ASSERT_TRUE(back_up().is_ok());
  cluster.crash_server(kId);
  erase_stores(list_running_servers(), "0-");
  ASSERT_TRUE(restore().is_ok()) << output;
  ASSERT_TRUE(cluster.wait_for_server_state(kId, proto::DOWN));
  EXPECT_THAT(set_mode(proto::REMOVED).get_message(), HasSubstr("wait until it is out"));
  ASSERT_TRUE(cluster.wait_for_server_state(kId, proto::OUT));
  EXPECT_THAT(set_mode(proto::REMOVED).get_message(), HasSubstr("may have pieces"));
  run_fsck();
  EXPECT_EQ(set_mode(proto::REMOVED).get_message(), "");
}

// The backup lists three servers that no longer exist, and their successors start after the restore.
TEST(LateSuccessorTest, TheirPiecesAreCollectedAlthoughMoreMembersAreLostThanTheCodeTolerates) {
  SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/10);
  options.settings["metadata.shards"] = "1";
  RecoveryFixture fixture(options);
  SimulatedCluster& cluster = fixture.cluster;
  for (int index = 0; index < 5; ++index) fixture.write_file(fmt::format("/{}", index), kMiB);
  ASSERT_TRUE(fixture.back_up().is_ok());
  std::vector<ServerId> successors;
  for (const ServerId id : {7, 8, 9}) {
    successors.push_back(cluster.add_server());
    fixture.run_for(5s);
    cluster.crash_server(id);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  fixture.crash_servers(successors);
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  fixture.start_servers(successors);
  fixture.run_for(1min);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
  EXPECT_TRUE(cluster.wait_until_healthy());
}

// The parameter tells whether the replaced servers, which have no pieces, run during the restore and stop after their
// survey. Otherwise their successors start so soon that they still count as up.
class EarlySuccessorTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Surveyed, EarlySuccessorTest, testing::Bool());

TEST_P(EarlySuccessorTest, TheirPiecesAreCollectedAlthoughTheMembersAreLostOnlyAfterTheSurvey) {
  SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/10);
  options.settings["metadata.shards"] = "1";
  options.settings["rebalance.mode"] = "off";
  options.settings["rebuild.grace_period"] = "1h";
  RecoveryFixture fixture(options);
  SimulatedCluster& cluster = fixture.cluster;
  for (int index = 0; index < 20; ++index) fixture.write_file(fmt::format("/{}", index), kMiB);
  ASSERT_TRUE(fixture.back_up().is_ok());
  const std::vector<ServerId> replaced_ids{4, 8, 9};
  const std::vector<ServerId> successors{cluster.add_server(), cluster.add_server(), cluster.add_server()};
  fixture.run_for(5s);
  SimulatedClient& client = cluster.get_administrator();
  for (const ServerId id : replaced_ids) {
    ASSERT_TRUE(cluster.run(client, [&] { return set_service_mode(*client.cluster, {id}, proto::DRAINING); }).is_ok());
    ASSERT_TRUE(cluster.run(client, [&] { return wait_until_drained(*client.cluster, {id}, 5min); }).is_ok());
  }
  fixture.run_for(30s);
  fixture.erase_stores(fixture.list_running_servers(), "");
  fixture.crash_servers(successors);
  if (!GetParam()) fixture.crash_servers(replaced_ids);
  SimulatedClient& command = cluster.add_unconnected_client(Role::kAdministrator);
  std::optional<Status> status;
  command.process->run_function([&] {
    command.scope->spawn([&]() -> Task<> {
      status = co_await recovery::recover_metadata(*command.cluster, fixture.make_options(true));
    });
  });
  const auto is_importing = [&] { return fixture.output.find("The drives of") != std::string::npos; };
  ASSERT_TRUE(cluster.get_simulator().run_until(is_importing, 1min)) << fixture.output;
  if (GetParam()) {
    fixture.run_for(20s);
    fixture.crash_servers(replaced_ids);
    fixture.run_for(5s);
  }
  fixture.start_servers(successors);
  fixture.run_for(20s);
  ASSERT_TRUE(status && status->is_ok()) << fixture.output;
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

// The drains give the new drives other slots than their servers have in the backup.
TEST(LateSuccessorTest, TheirPiecesAreCollectedAlthoughFailedDrivesOccupyTheirFailureDomains) {
  SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/8);
  options.settings["metadata.shards"] = "1";
  options.settings["layout.data_pieces"] = "4";
  RecoveryFixture fixture(options);
  SimulatedCluster& cluster = fixture.cluster;
  for (int index = 0; index < 100; ++index) fixture.write_file(fmt::format("/{}", index), 128 * kKiB);
  ASSERT_TRUE(fixture.back_up().is_ok());
  const std::vector<ServerId> replaced_ids{5, 6, 7};
  const std::vector<ServerId> temporary_ids{cluster.add_server(), cluster.add_server(), cluster.add_server()};
  fixture.run_for(5s);
  SimulatedClient& client = cluster.get_administrator();
  const auto set_modes = [&](const std::vector<ServerId>& ids, proto::ServiceMode mode) {
    for (const ServerId id : ids)
      EXPECT_TRUE(cluster.run(client, [&] { return set_service_mode(*client.cluster, {id}, mode); }).is_ok());
    fixture.run_for(1min);
  };
  set_modes(replaced_ids, proto::DRAINING);
  for (const ServerId id : replaced_ids) cluster.wipe_server(id);
  fixture.start_servers(replaced_ids);
  fixture.run_for(5s);
  set_modes(replaced_ids, proto::IN_SERVICE);
  set_modes(temporary_ids, proto::DRAINING);
  fixture.crash_servers(temporary_ids);
  fixture.crash_servers(replaced_ids);
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  fixture.start_servers(replaced_ids);
  fixture.run_for(1min);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(CutOffSurveyTest, TheManagerSurveysALateServerThroughRelays) {
  RecoveryFixture fixture;
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_directories("/directory-", 3);
  ASSERT_TRUE(fixture.back_up().is_ok());
  fixture.erase_stores(fixture.list_running_servers(), "");
  cluster.crash_server(11);
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  fixture.run_for(1min);
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  cluster.get_simulator().set_address_blocked(cluster.get_server(leader).host,
                                              cluster.get_server(11).record.data_address(), true);
  cluster.start_server(11);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::UP));
  EXPECT_TRUE(cluster.wait_until_healthy(5min));
  EXPECT_EQ(cluster.find_leader(kManagerRaftGroup), leader);
}

TEST(WideGroupSurveyTest, EndsForTheSlotsOfRetiredGroupsThatAreWiderThanTheCluster) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/8));
  SimulatedCluster& cluster = fixture.cluster;
  for (int index = 0; index < 8; ++index) fixture.write_file(fmt::format("/{}", index), kMiB);
  for (const ServerId id : {7, 6, 5}) {
    cluster.crash_server(id);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  fixture.run_for(1min);
  ASSERT_TRUE(fixture.back_up().is_ok());
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.crash_server(4);
  ASSERT_TRUE(cluster.wait_for_server_state(4, proto::OUT));
  cluster.start_server(7);
  ASSERT_TRUE(cluster.wait_for_server_state(7, proto::UP));
  fixture.run_for(1min);
  ASSERT_FALSE(fixture.get_status().servers(7).drives(0).awaits_survey());
  fixture.run_fsck();
  EXPECT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

// The backup has five servers. Of the seven later ones, which took wide stripes, only one returns.
TEST(WideGroupSurveyTest, EndsForTheGarbageOfAGroupThatIsWiderThanTheKnownFailureDomains) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/5));
  SimulatedCluster& cluster = fixture.cluster;
  ASSERT_TRUE(fixture.back_up().is_ok());
  const std::vector<ServerId> old_ids = fixture.list_running_servers();
  for (int count = 0; count < 7; ++count) cluster.add_server();
  fixture.run_for(30s);
  for (int index = 0; index < 4; ++index) fixture.write_file(fmt::format("/{}", index), kMiB);
  fixture.expected.clear();
  fixture.crash_servers(fixture.list_running_servers());
  for (const ServerId id : old_ids) cluster.wipe_server(id);
  fixture.start_servers(old_ids);
  recovery::RecoveryOptions options = fixture.make_options(true, old_ids);
  options.target = recovery::RecoveryTarget::kMove;
  ASSERT_EQ(fixture.run_recovery(options).get_message(), "");
  fixture.erase_stores({11}, "");
  fixture.run_for(1min);
  const auto status = fixture.get_status();
  ASSERT_EQ(status.servers_size(), 6);
  EXPECT_EQ(status.servers(5).drives(0).state(), proto::UP) << status.servers(5).ShortDebugString();
  EXPECT_FALSE(status.servers(5).drives(0).awaits_survey());
  EXPECT_TRUE(fixture.run_fsck().is_clean());
  EXPECT_TRUE(cluster.wait_until_healthy());
}

// A known issue (U17): the shard refers to stripes of ten pieces, and nine of twelve servers return.
TEST(WideGroupSurveyTest, EndsForTheFilesOfAGroupThatIsWiderThanTheKnownFailureDomains) {
  SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/5);
  options.settings["metadata.shards"] = "1";
  RecoveryFixture fixture(options);
  SimulatedCluster& cluster = fixture.cluster;
  ASSERT_TRUE(fixture.back_up().is_ok());
  const std::vector<ServerId> old_ids = fixture.list_running_servers();
  for (int count = 0; count < 7; ++count) cluster.add_server();
  fixture.run_for(30s);
  fixture.write_file("/file", kMiB);
  fixture.crash_servers(fixture.list_running_servers());
  for (const ServerId id : old_ids) cluster.get_server(id).drives[0]->set_failing(true);
  fixture.erase_stores(old_ids, "0-");
  recovery::RecoveryOptions restore_options = fixture.make_options(true, old_ids);
  restore_options.is_forced = true;
  ASSERT_EQ(fixture.run_recovery(restore_options).get_message(), "");
  fixture.crash_servers(old_ids);
  for (const ServerId id : old_ids) cluster.get_server(id).drives[0]->set_failing(false);
  fixture.erase_stores({5, 6, 7, 8}, "");
  fixture.start_servers(old_ids);
  fixture.run_for(1min);
  // The restore has suspended it, because no drive could show a revocation.
  fixture.extend_shared_client();
  const auto status = fixture.get_status();
  ASSERT_EQ(status.servers_size(), 9);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.servers(8).drives(0).awaits_survey()), "awaits_survey");
  fixture.erase_stores({9, 10, 11}, "");
  fixture.run_for(90s);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST_F(DriveSurveyTest, InitIsRefusedIfAServerThatItDoesNotListHasPieces) {
  write_directories("/d", 3);
  const std::vector<ServerId> servers = list_running_servers();
  const std::vector<ServerId> replaced_servers{0, 1, 2, 3, 4};
  crash_servers(servers);
  for (const ServerId id : replaced_servers) cluster.wipe_server(id);
  erase_stores(servers, "0-");
  run_for(10s);
  EXPECT_THAT(initialize_servers(replaced_servers).get_message(), HasSubstr("dcfs metadata restore"));
}

TEST_F(DriveSurveyTest, ServersThatWereOffDuringAnInitKeepTheirPieces) {
  write_directories("/d", 3);
  ASSERT_TRUE(back_up().is_ok());
  const std::vector<ServerId> old_servers = list_running_servers();
  erase_stores(old_servers, "");
  crash_servers(old_servers);
  const std::vector<ServerId> new_servers = add_servers(5);
  ASSERT_EQ(initialize_servers(new_servers).get_message(), "");
  start_servers(old_servers);
  run_for(2min);

  crash_servers(old_servers);
  crash_servers(new_servers);
  erase_stores(old_servers, "");
  ASSERT_TRUE(restore().is_ok()) << output;
  EXPECT_THAT(list_differences(read_tree(), expected), IsEmpty());
}

TEST_F(DriveSurveyTest, ARecoveredManagerTakesNoPiecesOfAnEarlierInit) {
  write_directories("/d", 6);
  run_for(5s);
  const std::vector<ServerId> old_servers = list_running_servers();
  erase_stores(old_servers, "");
  crash_servers(old_servers);
  const std::vector<ServerId> new_servers = add_servers(5);
  ASSERT_EQ(initialize_servers(new_servers).get_message(), "");
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  ASSERT_TRUE(back_up(client).is_ok());

  start_servers({0, 1, 2});
  erase_stores(new_servers, "0-");
  recovery::RecoveryOptions options = make_options(true);
  for (const ServerId id : new_servers) options.servers.push_back(cluster.get_server(id).record.address());
  ASSERT_TRUE(run_recovery(options).is_ok()) << output;
  start_servers({3, 4, 5});
  run_for(1min);

  SimulatedClient& observer = cluster.add_rpc_client(Role::kAdministrator);
  const auto status = cluster.run(observer, [&] { return get_cluster_status(*observer.cluster, 10s); });
  ASSERT_EQ(status->servers_size(), 11);
  for (const auto& server : status->servers()) {
    if (server.record().id() >= new_servers.front()) continue;
    EXPECT_THAT(server.drives(0).failure(), HasSubstr("another `dcfs init`")) << "server " << server.record().id();
  }
}

TEST_F(DriveSurveyTest, ADrainedOrRemovedDriveThatIsWipedDoesNotReturnToService) {
  write_directories("/d", 3);
  add_servers(2);
  run_for(10s);
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  const auto set_mode = [&](ServerId server, proto::ServiceMode mode) {
    return cluster.run(client, [&]() -> Task<Status> {
      DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(*client.cluster, {server, 0}, mode));
      co_return co_await wait_until_drained(*client.cluster, {server, 0}, 5min);
    });
  };
  for (const ServerId id : {3, 4}) ASSERT_EQ(set_mode(id, proto::DRAINING).get_message(), "");
  ASSERT_EQ(set_mode(4, proto::REMOVED).get_message(), "");
  for (const ServerId id : {3, 4})
    cluster.get_server(id).drives[0]->restore(SimulatedDrive(SimulatedClusterOptions().drive_size));
  run_for(1min);
  EXPECT_EQ(get_status().servers(3).drives(0).mode(), proto::DRAINING);
  EXPECT_EQ(get_status().servers(4).drives(0).mode(), proto::REMOVED);
}

TEST(UnknownServerTest, ARecoveredManagerReplacesItsReplicas) {
  SimulatedClusterOptions options = RecoveryFixture::make_cluster_options(1);
  options.server_count = 5;
  RecoveryFixture fixture(options);
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_directories("/d", 3);
  ASSERT_TRUE(fixture.back_up().is_ok());
  // The added server takes over the replicas of server 0.
  const ServerId added_server = cluster.add_server();
  cluster.crash_server(0);
  ASSERT_TRUE(cluster.wait_for_server_state(0, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.start_server(0);
  fixture.run_for(10s);
  ASSERT_EQ(std::ranges::count(fixture.list_voters(get_raft_group_of_shard(0)), added_server), 1);

  cluster.crash_server(added_server);
  fixture.erase_stores(fixture.list_running_servers(), "0-");
  ASSERT_TRUE(fixture.run_recovery(fixture.make_options(true, fixture.list_running_servers())).is_ok());
  fixture.run_for(1min);
  EXPECT_TRUE(fixture.get_status().is_metadata_fully_replicated());
  EXPECT_THAT(fixture.get_status().replica_servers(), testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

}  // namespace
}  // namespace dcfs
