#include "admin/upgrade/upgrade.h"

#include <gtest/gtest.h>

#include "admin/service_modes.h"
#include "common/timeouts.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

// A cluster at the base level whose servers all support the highest level.
class UpgradeTest : public testing::Test, public RecoveryFixture {
 protected:
  UpgradeTest() : RecoveryFixture(make_base_level_options()) { write_directories("/before", 3); }

  static SimulatedClusterOptions make_base_level_options() {
    SimulatedClusterOptions options = make_cluster_options(1);
    options.settings[std::string(kFeatureLevelKey)] = std::to_string(kBaseFeatureLevel.number);
    return options;
  }

  Status finalize(std::optional<uint32_t> min_client_level = std::nullopt) {
    return cluster.run(administrator, [&] { return finalize_upgrade(*administrator.cluster, min_client_level); });
  }

  template <typename Method>
  Result<typename Method::Response> call_leader(RaftGroupId raft_group, const Method::Request& request) {
    return cluster.run(administrator,
                       [&] { return administrator.cluster->call_leader<Method>(raft_group, request, 10s); });
  }

  void expect_working_cluster(FeatureLevel level) {
    EXPECT_EQ(get_status().feature_level(), level.number);
    write_directories("/after", 3);
    EXPECT_EQ(list_differences(read_tree(), expected), std::vector<std::string>());
  }

  // Only the drives outlast this, and the clients of before are gone with their maps.
  void restore_all_metadata() {
    cluster.crash_client(writer.get_client());
    erase_stores(list_running_servers(), "");
    const Status status = restore();
    ASSERT_TRUE(status.is_ok()) << status.to_string();
    writer = TestClient(cluster);
  }

  SimulatedClient& administrator = cluster.add_rpc_client(Role::kAdministrator);
};

void expect_refusal(const Status& status, std::string_view expected_text) {
  EXPECT_EQ(status.get_code(), ErrorCode::kInvalidArgument);
  EXPECT_NE(status.get_message().find(expected_text), std::string::npos) << status.to_string();
}

TEST(NewClusterTest, StartsAtTheHighestLevelAndAcceptsEveryClient) {
  SimulatedCluster cluster({.server_count = 5});
  EXPECT_EQ(cluster.get_status()->feature_level(), kMaxFeatureLevel.number);
  EXPECT_EQ(cluster.get_status()->min_client_level(), kBaseFeatureLevel.number);
}

TEST_F(UpgradeTest, OnlyFinalizationChangesTheLevelsAndNeverLowersThem) {
  for (const char* key : {"cluster.feature_level", " Cluster.Min_Client_Level"}) {
    proto::SetSetting::Request request;
    request.set_key(key);
    request.set_value("3");
    expect_refusal(call_leader<proto::SetSetting>(kManagerRaftGroup, request).get_status(), "dcfs upgrade finalize");
  }
  for (const uint32_t level : {0U, kMaxFeatureLevel.number + 1})
    expect_refusal(finalize(level), "minimum client level");
  EXPECT_EQ(get_status().feature_level(), kBaseFeatureLevel.number);

  ASSERT_TRUE(finalize(kMaxFeatureLevel.number).is_ok());
  ASSERT_TRUE(finalize().is_ok());
  expect_refusal(finalize(kBaseFeatureLevel.number), "cannot be lowered");
  EXPECT_EQ(get_status().min_client_level(), kMaxFeatureLevel.number);
  expect_working_cluster(kMaxFeatureLevel);
}

TEST_F(UpgradeTest, ALostServerBlocksFinalizationUntilItIsRemoved) {
  constexpr ServerId kLostServer = 7;
  cluster.wipe_server(kLostServer);
  expect_refusal(finalize(), "these servers: 7");
  ASSERT_TRUE(cluster.wait_for_server_state(kLostServer, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  expect_refusal(finalize(), "these servers: 7");
  const auto remove_server = [&] {
    return set_service_mode(*administrator.cluster, {kLostServer}, proto::REMOVED, true);
  };
  ASSERT_TRUE(cluster.run(administrator, remove_server).is_ok());
  ASSERT_TRUE(finalize().is_ok());
  expect_working_cluster(kMaxFeatureLevel);
}

TEST_F(UpgradeTest, AServerOfTheBaseLevelBlocksFinalizationAndIsRefusedAfterIt) {
  proto::Heartbeat::Request heartbeat;
  heartbeat.mutable_server()->set_id(99);
  heartbeat.mutable_server()->set_address("server-99:7000");
  heartbeat.mutable_server()->set_data_address("server-99:7001");
  heartbeat.set_incarnation(1);
  Status last_answer;
  SimulatedClient& server = cluster.add_rpc_client(Role::kServer);
  server.process->run_function([&] {
    server.scope->spawn([&]() -> Task<> {
      for (;; co_await sleep_for(100ms)) {
        heartbeat.set_sequence(heartbeat.sequence() + 1);
        last_answer =
            (co_await server.cluster->call_leader<proto::Heartbeat>(kManagerRaftGroup, heartbeat, 1s)).get_status();
      }
    });
  });
  run_for(200ms);
  EXPECT_TRUE(last_answer.is_ok());
  expect_refusal(finalize(), "these servers: 99");

  const auto remove_server = [&] { return set_service_mode(*administrator.cluster, {99}, proto::REMOVED); };
  EXPECT_TRUE(cluster.run(administrator, remove_server).is_ok());
  EXPECT_TRUE(finalize().is_ok());
  run_for(200ms);
  expect_refusal(last_answer, "server 99 supports feature level 2");
  cluster.crash_client(server);
}

TEST_F(UpgradeTest, AClientOfTheBaseLevelWorksUntilTheMinimumClientLevelIsRaised) {
  const RaftGroupId shard = get_raft_group_of_shard(0);
  ASSERT_TRUE(finalize().is_ok());
  proto::OpenSession::Request opening;
  opening.set_opening_id(1);
  opening.set_host_name("old-host");
  proto::RenewSession::Request renewal;
  renewal.mutable_header()->set_session_id(call_leader<proto::OpenSession>(shard, opening)->session_id());
  const TimePoint renewal_time = cluster.get_simulator().get_time();
  EXPECT_TRUE(call_leader<proto::RenewSession>(shard, renewal).is_ok());
  EXPECT_EQ(*cluster.run(administrator, [&] { return list_outdated_client_hosts(*administrator.cluster); }),
            std::set<std::string>{"old-host"});

  ASSERT_TRUE(finalize(kMaxFeatureLevel.number).is_ok());
  run_for(1s);
  EXPECT_EQ(call_leader<proto::RenewSession>(shard, renewal).get_code(), ErrorCode::kSessionClosed);
  EXPECT_GE(cluster.get_simulator().get_time() - renewal_time, timeouts::kClientLeaseDuration);
  expect_refusal(call_leader<proto::OpenSession>(shard, opening).get_status(), "supports feature level 2");
  expect_working_cluster(kMaxFeatureLevel);
}

TEST_F(UpgradeTest, TheRestoreOfAnEarlierBackupKeepsTheLevels) {
  ASSERT_TRUE(back_up().is_ok());
  ASSERT_TRUE(finalize(kMaxFeatureLevel.number).is_ok());
  ASSERT_NO_FATAL_FAILURE(restore_all_metadata());
  EXPECT_EQ(get_status().min_client_level(), kMaxFeatureLevel.number);
  expect_working_cluster(kMaxFeatureLevel);
}

TEST_F(UpgradeTest, ARestoreDoesNotFinalize) {
  ASSERT_TRUE(back_up().is_ok());
  ASSERT_NO_FATAL_FAILURE(restore_all_metadata());
  expect_working_cluster(kBaseFeatureLevel);
}

// The parameters are the Raft group whose leader crashes, and whether that happens just after the commit of the new
// level or while the manager waits for heartbeats.
class FinalizationCrashTest : public UpgradeTest, public testing::WithParamInterface<std::tuple<RaftGroupId, bool>> {};

TEST_P(FinalizationCrashTest, TheAnswerMatchesTheLevelAndNoWriteFails) {
  const auto [raft_group, crashes_after_commit] = GetParam();
  const ServerId leader = cluster.find_leader(raft_group);
  std::optional<Status> finalization;
  administrator.process->run_function([&] {
    administrator.scope->spawn([&]() -> Task<> { finalization = co_await finalize_upgrade(*administrator.cluster); });
  });
  writer.spawn([&](FileSystem& files) -> Task<> {
    for (uint64_t index = 0; !finalization; ++index) {
      const std::string name = fmt::format("during-{}", index);
      EXPECT_TRUE((co_await dcfs::write_file(files, kRootInode, name, make_test_data(kKiB, index))).is_ok());
      expected["/" + name] = make_test_string(kKiB, index);
    }
  });
  run_for(10ms);
  while (crashes_after_commit && !finalization &&
         administrator.cluster->get_map().get_feature_level() < kMaxFeatureLevel) {
    run_for(20us);
  }
  cluster.crash_server(leader);
  run_for(30s);
  ASSERT_TRUE(finalization && writer.is_idle());
  if (!finalization->is_ok()) {
    EXPECT_FALSE(crashes_after_commit);
    expect_refusal(*finalization, fmt::format("these servers: {}", leader));
  }
  EXPECT_EQ(get_status().feature_level(), (finalization->is_ok() ? kMaxFeatureLevel : kBaseFeatureLevel).number);
  cluster.start_server(leader);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_TRUE(finalize().is_ok());
  expect_working_cluster(kMaxFeatureLevel);
}

INSTANTIATE_TEST_SUITE_P(Leaders, FinalizationCrashTest,
                         testing::Combine(testing::Range<RaftGroupId>(0, RecoveryFixture::kGroupCount),
                                          testing::Bool()));

}  // namespace
}  // namespace dcfs
