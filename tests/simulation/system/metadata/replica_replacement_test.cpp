#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr RaftGroupId kShard = get_raft_group_of_shard(0);

SimulatedClusterOptions make_options(uint32_t server_count) {
  return {.server_count = server_count, .settings = {{"metadata.shards", "1"}, {"rebuild.grace_period", "10s"}}};
}

std::vector<ServerId> list_member_servers(SimulatedCluster& cluster, RaftGroupId raft_group) {
  cluster.get_simulator().run_for(1s);
  std::vector<ServerId> servers;
  for (const auto& member :
       cluster.get_administrator().cluster->get_map().get_raft_groups().find(raft_group)->members()) {
    servers.push_back(member.server_id());
  }
  return servers;
}

void restart_all_servers(SimulatedCluster& cluster) {
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
}

Status set_setting(SimulatedCluster& cluster, const std::string& key, const std::string& value) {
  proto::SetSetting::Request request;
  request.set_key(key);
  request.set_value(value);
  SimulatedClient& administrator = cluster.get_administrator();
  return cluster
      .run(administrator,
           [&] { return administrator.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s); })
      .get_status();
}

TEST(ReplicaReplacementTest, AReplicaWithAHungDiskIsReplacedOnAnotherServer) {
  ClusterWithFiles cluster(make_options(8));
  ASSERT_TRUE(cluster.wait_until_healthy());
  const ServerId id = list_member_servers(cluster, kShard).back();
  cluster.get_server(id).engine.set_extra_delay(1h);
  cluster.write_files(2, 100 * kKiB);
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.get_status()->is_metadata_fully_replicated());
  ASSERT_TRUE(cluster.wait_until_healthy(1min));
  EXPECT_EQ(std::ranges::count(list_member_servers(cluster, kShard), id), 0);
}

TEST(ReplicaReplacementTest, AServerThatCannotCreateReplicasIsNotChosenAgain) {
  ClusterWithFiles cluster(make_options(7));
  ASSERT_TRUE(cluster.wait_until_healthy());
  const ServerId lost_id = list_member_servers(cluster, kShard).back();
  cluster.get_server(cluster.add_server()).engine.set_extra_delay(1h);
  cluster.run_for(5s);
  cluster.crash_server(lost_id);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.wait_until_healthy(1min));
}

TEST(ReplicaReplacementTest, AServerThatClaimsTheAddressOfAnotherIsRefused) {
  ClusterWithFiles cluster(make_options(6));
  proto::Heartbeat::Request request;
  *request.mutable_server() = cluster.get_server(2).record;
  request.mutable_server()->set_id(9);
  request.set_max_feature_level(kMaxFeatureLevel.number);
  request.set_incarnation(1);
  SimulatedClient& caller = cluster.get_administrator();
  const auto response = cluster.run(
      caller, [&] { return caller.cluster->call_leader<proto::Heartbeat>(kManagerRaftGroup, request, 10s); });
  EXPECT_EQ(response.get_code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(cluster.get_status()->servers_size(), 6);
}

// The parameter is the number of servers. With five, each replica has to be replaced on its own server.
class DamagedStoreTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Sizes, DamagedStoreTest, testing::Values(5, 6, 9));

TEST_P(DamagedStoreTest, ReplicasWithDamagedFilesKeepServingUntilEachIsReplaced) {
  ClusterWithFiles cluster(make_options(GetParam()));
  cluster.write_files(2, 100 * kKiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.get_server(id).engine.damage_files();
  EXPECT_FALSE(cluster.check_pieces().is_clean());
  // The servers report their faults one after another.
  const auto is_critical = [](const auto& status) {
    return !status.replica_faults().empty() && status.health() == proto::GetClusterStatus::CRITICAL;
  };
  EXPECT_TRUE(cluster.wait_for_status(is_critical, 3s));
  cluster.write_files(2, 100 * kKiB);
  cluster.expect_full_redundancy();
  restart_all_servers(cluster);
  cluster.expect_full_redundancy();
}

// Servers 3 and 4 miss a file, 0 and 1 are rolled back to before it with their drives, and only 2 has it after the
// power cut.
class PassedOverVoterTest : public testing::Test {
 protected:
  PassedOverVoterTest() {
    cluster.write_files(1, 100 * kKiB);
    for (const ServerId id : {3, 4}) cluster.crash_server(id);
    cluster.run_for(5s);
    const std::array old_disks{cluster.get_server(0).engine, cluster.get_server(1).engine};
    const std::array old_drives{*cluster.get_server(0).drives[0], *cluster.get_server(1).drives[0]};
    cluster.write_files(1, 100 * kKiB);
    for (const ServerId id : {0, 1, 2}) cluster.crash_server(id);
    for (const ServerId id : {0, 1}) {
      cluster.get_server(id).engine.restore(old_disks.at(id));
      cluster.get_server(id).drives[0]->restore(old_drives.at(id));
    }
  }

  void expect_report() {
    const auto has_report = [](const auto& status) {
      return status.is_garbage_collection_off() &&
             std::ranges::any_of(status.replica_faults(), [](const std::string& fault) {
               return fault.starts_with("metadata shard 0 has lost committed changes");
             });
    };
    ASSERT_TRUE(cluster.wait_for_status(has_report, 10s));
    restart_all_servers(cluster);
    cluster.run_for(30s);
    EXPECT_TRUE(has_report(*cluster.get_status()));
    EXPECT_EQ(cluster.get_status()->health(), proto::GetClusterStatus::DEGRADED);

    SimulatedServer& server = cluster.get_server(2);
    const std::vector<std::string> names = *server.engine.list_stores();
    for (const std::string& name : names) {
      if (!name.starts_with("diverged-")) continue;
      ASSERT_TRUE(
          cluster.get_simulator().run_task(*server.process, [&] { return server.engine.delete_store(name); }).is_ok());
    }
    EXPECT_TRUE(cluster.wait_until_healthy(30s));
    EXPECT_FALSE(cluster.get_status()->is_garbage_collection_off());
  }

  ClusterWithFiles cluster{make_options(5)};
};

TEST_F(PassedOverVoterTest, TheElectionWaitsForAVoterThatAcceptsConnections) {
  cluster.start_server(2);
  cluster.get_server(2).process->pause();
  for (const ServerId id : {0, 1, 3, 4}) cluster.start_server(id);
  cluster.run_for(15s);
  cluster.get_server(2).process->resume();
  cluster.expect_full_redundancy();
}

TEST_F(PassedOverVoterTest, AVoterThatStaysPausedDelaysTheElectionOnlySoLong) {
  cluster.start_server(2);
  cluster.get_server(2).process->pause();
  for (const ServerId id : {0, 1, 3, 4}) cluster.start_server(id);
  cluster.run_for(23s);
  EXPECT_TRUE(cluster.get_status().is_ok());
  cluster.get_server(2).process->resume();
  expect_report();
}

TEST_F(PassedOverVoterTest, AVoterThatStartsLateKeepsItsStoreAndReportsTheLoss) {
  for (const ServerId id : {0, 1, 3, 4}) cluster.start_server(id);
  cluster.run_for(1min);
  cluster.start_server(2);
  expect_report();
}

TEST(DownTimeoutTest, ANewLeaderGetsHeartbeatsPromptlyAfterTheTimeoutWasRaisedOrLowered) {
  ClusterWithFiles cluster(make_options(7));
  for (const char* timeout : {"10m", "2s"}) {
    ASSERT_TRUE(set_setting(cluster, "membership.down_timeout", timeout).is_ok());
    cluster.run_for(3s);
    const ServerId leader = cluster.find_leader(kManagerRaftGroup);
    cluster.crash_server(leader);
    cluster.start_server(leader);
    const TimePoint start_time = cluster.get_now();
    cluster.write_files(1, kMiB);
    EXPECT_LT(cluster.get_now() - start_time, 5s) << timeout;
    EXPECT_TRUE(cluster.wait_until_healthy(10s)) << timeout;
  }
}

TEST(DownTimeoutTest, ALoweredTimeoutAppliesToAServerThatIsAlreadySilent) {
  ClusterWithFiles cluster(make_options(7));
  ASSERT_TRUE(set_setting(cluster, "membership.down_timeout", "10m").is_ok());
  cluster.run_for(3s);
  const ServerId id = (cluster.find_leader(kManagerRaftGroup) + 1) % cluster.get_server_count();
  cluster.crash_server(id);
  ASSERT_TRUE(set_setting(cluster, "membership.down_timeout", "2s").is_ok());
  EXPECT_TRUE(cluster.wait_for_server_state(id, proto::DOWN, 5s));
}

// The parameter is the Raft group whose leader has no link to the only server that can take a replica.
class CutOffSpareTest : public testing::TestWithParam<RaftGroupId> {};

INSTANTIATE_TEST_SUITE_P(RaftGroups, CutOffSpareTest, testing::Values(kManagerRaftGroup, kShard));

void check_replacement_on_unreachable_spare(RaftGroupId raft_group_without_link, uint64_t seed) {
  SimulatedClusterOptions options = make_options(5);
  options.seed = seed;
  ClusterWithFiles cluster(options);
  cluster.write_files(2, 100 * kKiB);
  const ServerId spare = cluster.add_server();
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.wait_until_healthy());
  const std::array leaders{cluster.find_leader(kManagerRaftGroup), cluster.find_leader(kShard)};
  ASSERT_NE(leaders[0], leaders[1]);
  const std::string& leader_host = cluster.get_server(leaders.at(raft_group_without_link)).host;
  cluster.get_simulator().set_link_blocked(leader_host, cluster.get_server(spare).host, true);
  cluster.get_simulator().set_link_blocked(cluster.get_server(spare).host, leader_host, true);
  cluster.run_for(30s);
  ServerId lost_id = 0;
  while (std::ranges::count(leaders, lost_id) > 0) ++lost_id;
  cluster.crash_server(lost_id);
  ASSERT_TRUE(cluster.wait_for_server_state(lost_id, proto::OUT));
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.is_metadata_fully_replicated(); }, 2min));
  for (const RaftGroupId raft_group : {kManagerRaftGroup, kShard})
    EXPECT_EQ(std::ranges::count(list_member_servers(cluster, raft_group), spare), 1);
  EXPECT_FALSE(
      cluster.wait_for_status([](const auto& status) { return !status.is_metadata_fully_replicated(); }, 2min));
}

TEST_P(CutOffSpareTest, ALostReplicaIsReplaced) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    check_replacement_on_unreachable_spare(GetParam(), seed);
  }
}

TEST(ReplicaReplacementTest, ALeaderThatWasCutOffFromALearnerLeadsAgainOnceThatServerIsGone) {
  SimulatedClusterOptions options = make_options(5);
  options.settings["metadata.shards"] = "4";
  ClusterWithFiles cluster(options);
  cluster.run_for(2min);
  const ServerId manager_leader = cluster.find_leader(kManagerRaftGroup);
  const ServerId evicted_id = (manager_leader + 1) % 5;
  const ServerId lost_id = (manager_leader + 2) % 5;
  const ServerId spare = cluster.add_server();
  cluster.get_simulator().set_link_blocked(cluster.get_server(evicted_id).host, cluster.get_server(spare).host, true);
  cluster.get_simulator().set_link_blocked(cluster.get_server(spare).host, cluster.get_server(evicted_id).host, true);
  const auto is_leading = [&](const auto& status) {
    return std::ranges::count(status.leader_servers(), evicted_id) > 0;
  };
  ASSERT_TRUE(is_leading(*cluster.get_status()));
  cluster.crash_server(lost_id);
  ASSERT_TRUE(cluster.wait_for_status(std::not_fn(is_leading), 2min));
  cluster.crash_server(spare);
  cluster.start_server(lost_id);
  EXPECT_TRUE(cluster.wait_for_status(is_leading, 3min));
  EXPECT_EQ(cluster.find_leader(kManagerRaftGroup), manager_leader);
}

// Five servers have five groups to lead, so the spreading of leaders tends to give one to the server that is cut off.
TEST(ReplicaReplacementTest, RedundancyReturnsForGoodWhileTwoOfFiveServersHaveNoLink) {
  SimulatedClusterOptions options = make_options(5);
  options.settings["metadata.shards"] = "4";
  ClusterWithFiles cluster(options);
  cluster.run_for(2min);
  const ServerId manager_leader = cluster.find_leader(kManagerRaftGroup);
  const std::string& first_host = cluster.get_server((manager_leader + 1) % 5).host;
  const std::string& second_host = cluster.get_server((manager_leader + 2) % 5).host;
  cluster.get_simulator().set_link_blocked(first_host, second_host, true);
  cluster.get_simulator().set_link_blocked(second_host, first_host, true);
  cluster.run_for(3min);
  EXPECT_FALSE(
      cluster.wait_for_status([](const auto& status) { return !status.is_metadata_fully_replicated(); }, 3min));
}

}  // namespace
}  // namespace dcfs
