#include <gmock/gmock.h>

#include "admin/service_modes.h"
#include "admin/upgrade/rolling_restart_lock.h"
#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;

class OperationsTest : public testing::Test, public OperationsFixture {
 protected:
  explicit OperationsTest(SimulatedClusterOptions options = {.server_count = 12, .drives_per_server = 2})
      : OperationsFixture(std::move(options)) {
    write_files(20, 10 * kKiB);
    write_files(6, 17 * kMiB);
    EXPECT_TRUE(cluster.wait_until_healthy());
  }

  template <typename Procedure, typename... Arguments>
  Status run_procedure(Procedure procedure, Arguments... arguments) {
    return cluster.run(operator_, [&] { return procedure(*operator_.cluster, arguments...); });
  }
  Status set_mode(ServerOrDrive target, proto::ServiceMode mode, bool is_forced = false) {
    return run_procedure(set_service_mode, target, mode, is_forced);
  }
  Status set_setting(const std::string& key, const std::string& value) {
    proto::SetSetting::Request request;
    request.set_key(key);
    request.set_value(value);
    return call_manager<proto::SetSetting>(request).get_status();
  }
  const ClusterMap& get_map() const { return operator_.cluster->get_map(); }

  // Destroys the servers of the first `count` replicas of the first shard.
  void destroy_replica_servers(uint32_t count) {
    // An older map can still list a server that was destroyed earlier.
    const uint64_t epoch = get_status().map_epoch();
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return get_map().get_epoch() >= epoch; }, 1s));
    const proto::RaftGroupRecord record = *get_map().get_raft_groups().find(get_raft_group_of_shard(0));
    for (uint32_t index = 0; index < count; ++index) cluster.wipe_server(record.members(index).server_id());
  }

 private:
  SimulatedClient& operator_ = cluster.add_rpc_client(Role::kAdministrator);
};

TEST_F(OperationsTest, DrainsAndRemovesTheLeadersServerAtFullRedundancy) {
  const ServerOrDrive target{cluster.find_leader(kManagerRaftGroup), {}};
  EXPECT_THAT(set_mode(target, proto::REMOVED, true).get_message(), HasSubstr("drain it first"));
  ASSERT_TRUE(set_mode(target, proto::DRAINING).is_ok());
  write_files(2, 9 * kMiB);
  ASSERT_TRUE(run_procedure(wait_until_drained, target, 1min).is_ok());
  ASSERT_TRUE(set_mode(target, proto::REMOVED).is_ok());
  run_for(5s);
  const ClusterStatus::Response status = get_status();
  EXPECT_EQ(status.health(), ClusterStatus::HEALTHY);
  EXPECT_EQ(status.rebuilt_bytes(), 0);
  EXPECT_EQ(status.servers(target.server).record().state(), proto::OUT);
  EXPECT_THAT(set_mode(target, proto::IN_SERVICE).get_message(), HasSubstr("it was removed"));

  cluster.wipe_server(target.server);
  destroy_replica_servers(2);
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(OperationsTest, DrainOfADriveSurvivesAFailoverAndCanBeCancelled) {
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  const ServerOrDrive target{(leader + 1) % 12, 1};
  const auto count_groups = [&] { return get_status().servers(target.server).drives(1).group_count(); };
  ASSERT_TRUE(set_mode(target, proto::DRAINING).is_ok());
  cluster.crash_server(leader);
  cluster.start_server(leader);
  ASSERT_TRUE(run_procedure(wait_until_drained, target, 1min).is_ok());
  run_for(1min);
  EXPECT_EQ(count_groups(), 0);
  ASSERT_TRUE(set_mode(target, proto::IN_SERVICE).is_ok());
  run_for(20s);
  EXPECT_GT(count_groups(), 50);
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(OperationsTest, RefusesToDrainBelowTheStripeWidth) {
  ASSERT_TRUE(set_mode({0, {}}, proto::DRAINING).is_ok());
  ASSERT_TRUE(set_mode({1, {}}, proto::DRAINING).is_ok());
  EXPECT_THAT(set_mode({2, {}}, proto::DRAINING).get_message(), HasSubstr("9 failure domains would remain"));
  EXPECT_TRUE(run_procedure(wait_until_drained, ServerOrDrive{0, {}}, 1min).is_ok());
  EXPECT_EQ(set_mode({12, {}}, proto::DRAINING).get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(set_mode({3, 2}, proto::DRAINING).get_code(), ErrorCode::kNotFound);

  ASSERT_TRUE(set_setting("layout.data_pieces", "5").is_ok());
  run_for(2min);
  EXPECT_TRUE(set_mode({2, {}}, proto::DRAINING).is_ok());
  EXPECT_TRUE(run_procedure(wait_until_drained, ServerOrDrive{2, {}}, 1min).is_ok());
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(OperationsTest, DrainUsesAServerOnProbationIfThereIsNoOther) {
  for (int count = 0; count < 4; ++count) {
    cluster.crash_server(5);
    run_for(9s);
    cluster.start_server(5);
    run_for(1s);
  }
  for (const ServerId id : {0, 1}) {
    ASSERT_TRUE(set_mode({id, {}}, proto::DRAINING).is_ok());
    EXPECT_TRUE(run_procedure(wait_until_drained, ServerOrDrive{id, {}}, 30s).is_ok());
  }
}

TEST_F(OperationsTest, DrainEndsAlthoughLossesLeaveFewerServersThanTheStripeWidth) {
  for (const ServerId id : {0, 1}) cluster.wipe_server(id);
  ASSERT_TRUE(set_mode({7, {}}, proto::DRAINING).is_ok());
  ASSERT_TRUE(set_mode({8, {}}, proto::DRAINING).is_ok());
  for (const ServerId id : {7, 8}) EXPECT_TRUE(run_procedure(wait_until_drained, ServerOrDrive{id, {}}, 2min).is_ok());
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(OperationsTest, DrainEndsOnceAServerThatWasLostInAPowerCutIsRemoved) {
  for (ServerId id = 0; id < 12; ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < 11; ++id) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.wipe_server(0);
  ASSERT_TRUE(set_mode({7, {}}, proto::DRAINING).is_ok());
  run_for(1min);
  ASSERT_TRUE(set_mode({11, {}}, proto::REMOVED, true).is_ok());
  EXPECT_TRUE(run_procedure(wait_until_drained, ServerOrDrive{7, {}}, 2min).is_ok());
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(OperationsTest, ADelayedCopyOfARequestDoesNotUndoALaterOne) {
  proto::SetServiceMode::Request request;
  request.set_server_id(7);
  request.set_mode(proto::DRAINING);
  request.set_known_epoch(get_map().get_epoch());
  for (int copy = 0; copy < 2; ++copy) ASSERT_TRUE(call_manager<proto::SetServiceMode>(request).is_ok());
  ASSERT_TRUE(set_mode({7, {}}, proto::IN_SERVICE).is_ok());
  EXPECT_EQ(call_manager<proto::SetServiceMode>(request).get_code(), ErrorCode::kStaleVersion);
}

TEST(RollingRestartLockTest, OneOfTwoCommandsThatStartTogetherGetsIt) {
  SimulatedCluster cluster({.server_count = 5});
  cluster.get_simulator().set_network_delay(1ms, 20ms);
  for (int round = 0; round < 5; ++round) {
    const std::array clients{&cluster.add_rpc_client(Role::kAdministrator),
                             &cluster.add_rpc_client(Role::kAdministrator)};
    int holder_count = 0;
    for (SimulatedClient* client : clients) {
      client->process->run_function([&] {
        client->scope->spawn([client, &holder_count]() -> Task<> {
          RollingRestartLock lock(*client->cluster);
          if (!(co_await lock.acquire(6s)).is_ok()) co_return;
          ++holder_count;
          co_await sleep_for(10s);
        });
      });
    }
    cluster.get_simulator().run_for(15s);
    EXPECT_EQ(holder_count, 1) << round;
  }
}

TEST_F(OperationsTest, RollingRestartWithLongOutagesRebuildsNothing) {
  for (ServerId id = 0; id < 12; ++id) {
    const Status status = run_procedure(enter_maintenance, id, 10s);
    ASSERT_TRUE(status.is_ok()) << status.to_string();
    EXPECT_THAT(set_mode({(id + 1) % 12, {}}, proto::MAINTENANCE).get_message(), HasSubstr("is in maintenance"));
    cluster.crash_server(id);
    write_files(1, 9 * kMiB);
    run_for(20s);
    EXPECT_EQ(get_status().servers(id).record().state(), proto::DOWN);
    cluster.start_server(id);
    ASSERT_TRUE(run_procedure(leave_maintenance, id, 30s).is_ok());
  }
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(OperationsTest, MaintenanceEndsInARebuildIfTheServerStaysAwayAndNeedsFullRedundancy) {
  ASSERT_TRUE(set_mode({0, {}}, proto::MAINTENANCE).is_ok());
  cluster.crash_server(0);
  run_for(1min);
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
  ASSERT_TRUE(set_setting("maintenance.grace_period", "1m").is_ok());
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.crash_server(1);
  ASSERT_TRUE(cluster.wait_for_server_state(1, proto::DOWN));
  EXPECT_THAT(set_mode({2, {}}, proto::MAINTENANCE).get_message(), HasSubstr("not at full redundancy"));
}

TEST_F(OperationsTest, RaisedParityAppliesToMetadataAndToAllStripes) {
  ASSERT_TRUE(set_setting("layout.parity_pieces", "3").is_ok());
  EXPECT_LE(get_status().health(), ClusterStatus::DEGRADED);
  write_files(1, 12 * kMiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const auto& [id, record] : get_map().get_raft_groups().get_records()) EXPECT_EQ(record.members_size(), 7);
  const ClusterStatus::Response status = get_status();
  EXPECT_EQ(status.current_code().data_count(), 6);
  ASSERT_TRUE(cluster.wait_for_status(
      [](const auto& later) { return later.stored_codes_size() == 1 && later.stored_codes(0).parity_count() == 3; },
      3min));
  destroy_replica_servers(3);
  EXPECT_TRUE(list_unreadable_files().empty());
}

class SmallClusterTest : public OperationsTest {
 protected:
  SmallClusterTest() : OperationsTest({.server_count = 8, .drive_size = 40 * kMiB}) {}
};

TEST_F(SmallClusterTest, RefusesChangesThatNeedMoreServersOrSpace) {
  EXPECT_THAT(set_setting("layout.parity_pieces", "4").get_message(), HasSubstr("4 parity pieces need at least 9"));
  std::ignore = set_mode({0, {}}, proto::DRAINING);
  EXPECT_EQ(set_mode({1, {}}, proto::DRAINING).get_code(), ErrorCode::kNoSpace);
}

// The parameter is the number of data pieces and of parity pieces.
class CodeTest : public OperationsTest, public testing::WithParamInterface<std::pair<uint32_t, uint32_t>> {
 protected:
  CodeTest()
      : OperationsTest({.server_count = GetParam().first + 2 * GetParam().second,
                        .settings = {{"layout.data_pieces", std::to_string(GetParam().first)},
                                     {"layout.parity_pieces", std::to_string(GetParam().second)}}}) {}
};

TEST_P(CodeTest, SurvivesAsManyLossesAsParityPiecesTwice) {
  const auto [data_count, parity_count] = GetParam();
  EXPECT_EQ(get_status().current_code().data_count(), data_count);
  for (const auto& [id, record] : get_map().get_raft_groups().get_records()) {
    EXPECT_EQ(record.members_size(), 2 * parity_count + 1);
  }
  destroy_replica_servers(parity_count);
  write_files(1, 17 * kMiB);
  EXPECT_TRUE(list_unreadable_files().empty());
  run_for(5s);
  ASSERT_TRUE(cluster.wait_until_healthy(30s));
  destroy_replica_servers(parity_count);
  const auto is_critical = [](const auto& status) { return status.health() == ClusterStatus::CRITICAL; };
  ASSERT_TRUE(cluster.wait_for_status(is_critical, 5s));
  EXPECT_TRUE(list_unreadable_files().empty());
  ASSERT_TRUE(cluster.wait_for_status(
      [](const auto& status) {
        return std::ranges::count(status.servers(), proto::OUT,
                                  [](const auto& server) { return server.record().state(); }) == 2 * GetParam().second;
      },
      20s));
  run_for(3s);
  // No failure domain is left to rebuild in, so the stripes were rewritten without a grace period.
  EXPECT_EQ(get_status().health(), ClusterStatus::HEALTHY);
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_P(CodeTest, IsOnlyDegradedWhileASparePieceIsLeft) {
  destroy_replica_servers(GetParam().second - 1);
  run_for(4s);
  const ClusterStatus::Response status = get_status();
  EXPECT_EQ(status.health(), ClusterStatus::DEGRADED);
  EXPECT_GT(status.two_pieces_lost_count(), 0);
  EXPECT_EQ(status.rebuilt_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Codes, CodeTest, testing::Values(std::pair(8U, 3U), std::pair(16U, 4U)));

}  // namespace
}  // namespace dcfs
