#include <gmock/gmock.h>

#include "admin/service_modes.h"
#include "admin/status/status_report.h"
#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;

class ServiceModeTest : public testing::Test, public OperationsFixture {
 protected:
  explicit ServiceModeTest(SimulatedClusterOptions options = {.server_count = 8, .drives_per_server = 2})
      : OperationsFixture(std::move(options)) {
    write_files(12, 6 * kMiB);
    EXPECT_TRUE(cluster.wait_until_healthy());
  }

  template <typename Procedure, typename... Arguments>
  Status run_procedure(Procedure procedure, Arguments... arguments) {
    return cluster.run(operator_, [&] { return procedure(*operator_.cluster, arguments...); });
  }
  Status set_mode(ServerOrDrive target, proto::ServiceMode mode) {
    return run_procedure(set_service_mode, target, mode, false);
  }
  // Runs wait_until_drained() in the background, and stores its result in `drain_result`.
  void start_drain_wait(ServerOrDrive target) {
    operator_.process->run_function([&] {
      operator_.scope->spawn([this, target]() -> Task<> {
        drain_result = co_await wait_until_drained(*operator_.cluster, target, 10min);
      });
    });
  }
  bool wait_for_drain_result() {
    return cluster.get_simulator().run_until([&] { return drain_result.has_value(); }, 11min);
  }
  void restart_with_slow_drives(ServerId id) {
    cluster.crash_server(id);
    cluster.get_server(id).drive_bandwidth = 256 * kKiB;
    cluster.start_server(id);
  }
  void prepend_blank_drive(ServerId id) {
    cluster.crash_server(id);
    auto& drives = cluster.get_server(id).drives;
    drives.insert(drives.begin(), std::make_unique<SimulatedDrive>(SimulatedClusterOptions().drive_size));
    cluster.start_server(id);
  }

  std::optional<Status> drain_result;

 private:
  SimulatedClient& operator_ = cluster.add_rpc_client(Role::kAdministrator);
};

class FiveServerModeTest : public ServiceModeTest {
 protected:
  FiveServerModeTest() : ServiceModeTest({.server_count = 5}) {}
};

TEST_F(FiveServerModeTest, ARunningServerInMaintenanceTakesWritesWhileOthersAreDown) {
  const auto accepts_writes = [&] {
    run_for(3s);
    const auto& drives = cluster.get_administrator().cluster->get_map().get_drives().get_records();
    return std::ranges::any_of(
        drives, [](const auto& entry) { return entry.second.server_id() == 0 && entry.second.accepts_writes(); });
  };
  ASSERT_EQ(set_mode({0}, proto::MAINTENANCE).get_message(), "");
  EXPECT_FALSE(accepts_writes());
  for (const ServerId id : {3, 4}) cluster.crash_server(id);
  const TimePoint start_time = cluster.get_simulator().get_time();
  write_files(1, kMiB);
  EXPECT_LE(cluster.get_simulator().get_time() - start_time, 6s);
  for (const ServerId id : {3, 4}) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_FALSE(accepts_writes());
  EXPECT_TRUE(list_unreadable_files().empty());
}

TEST_F(ServiceModeTest, DrainFollowsADriveWhoseIndexChanges) {
  for (ServerId id = 0; id < 8; ++id) restart_with_slow_drives(id);
  run_for(5s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  ASSERT_TRUE(set_mode({6, 0}, proto::DRAINING).is_ok());
  start_drain_wait({6, 0});
  run_for(500ms);
  prepend_blank_drive(6);
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.servers(6).drives_size() == 3; }, 1min));
  ASSERT_GT(get_status().servers(6).drives(1).group_count(), 0);
  EXPECT_THAT(set_mode({6, 0}, proto::REMOVED).get_message(), HasSubstr("drain it first"));

  ASSERT_TRUE(wait_for_drain_result());
  EXPECT_EQ(drain_result->get_message(), "");
  const ClusterStatus::Drive drive = get_status().servers(6).drives(1);
  EXPECT_EQ(drive.mode(), proto::DRAINING);
  EXPECT_EQ(drive.group_count(), 0);
}

TEST_F(ServiceModeTest, DrainFailsIfItIsCancelled) {
  restart_with_slow_drives(6);
  ASSERT_TRUE(set_mode({6, {}}, proto::DRAINING).is_ok());
  start_drain_wait({6, {}});
  ASSERT_TRUE(set_mode({6, {}}, proto::IN_SERVICE).is_ok());
  ASSERT_TRUE(wait_for_drain_result());
  EXPECT_THAT(drain_result->get_message(), HasSubstr("is not draining"));
}

TEST_F(ServiceModeTest, LeaveWaitsForHealthAlthoughAServerWasLostInMaintenance) {
  proto::SetSetting::Request request;
  request.set_key("maintenance.grace_period");
  request.set_value("10s");
  ASSERT_TRUE(call_manager<proto::SetSetting>(request).is_ok());
  ASSERT_EQ(run_procedure(enter_maintenance, 7, 1min).get_message(), "");
  cluster.wipe_server(7);
  ASSERT_TRUE(cluster.wait_for_server_state(7, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());

  ASSERT_EQ(run_procedure(enter_maintenance, 0, 1min).get_message(), "");
  cluster.wipe_server(0);
  restart_with_slow_drives(0);
  ASSERT_EQ(run_procedure(leave_maintenance, 0, 10min).get_message(), "");
  EXPECT_EQ(get_status().health(), ClusterStatus::HEALTHY);
}

TEST_F(ServiceModeTest, AServerThatReturnsAfterItsMaintenanceGracePeriodYieldsToAnotherDomain) {
  proto::SetSetting::Request request;
  request.set_key("maintenance.grace_period");
  request.set_value("10s");
  ASSERT_TRUE(call_manager<proto::SetSetting>(request).is_ok());
  ASSERT_EQ(run_procedure(enter_maintenance, 7, 1min).get_message(), "");
  cluster.crash_server(7);
  ASSERT_TRUE(cluster.wait_for_server_state(7, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  ASSERT_EQ(run_procedure(enter_maintenance, 0, 1min).get_message(), "");

  cluster.start_server(7);
  ASSERT_TRUE(cluster.wait_for_server_state(7, proto::UP));
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(get_status().servers(7).record().mode(), proto::IN_SERVICE);
  EXPECT_EQ(run_procedure(enter_maintenance, 0, 1min).get_message(), "");
  EXPECT_EQ(run_procedure(leave_maintenance, 7, 1min).get_message(), "");
}

TEST_F(ServiceModeTest, EnterIsRefusedAfterAFailureThatIsNotDetectedYet) {
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  cluster.crash_server((leader + 1) % 8);
  EXPECT_THAT(run_procedure(enter_maintenance, (leader + 2) % 8, 1min).get_message(),
              HasSubstr("not at full redundancy"));
  EXPECT_EQ(get_status().servers((leader + 2) % 8).record().mode(), proto::IN_SERVICE);
}

// Servers `id` and `id` + 7 share a rack.
class RackMaintenanceTest : public ServiceModeTest {
 protected:
  RackMaintenanceTest() : ServiceModeTest({.server_count = 14, .rack_count = 7}) {}
};

TEST_F(RackMaintenanceTest, EnterIgnoresOnlyTheFaultsOfItsOwnRack) {
  ASSERT_EQ(run_procedure(enter_maintenance, 0, 1min).get_message(), "");
  cluster.crash_server(10);
  ASSERT_TRUE(cluster.wait_for_server_state(10, proto::DOWN));
  for (const ServerId id : {0, 7})
    EXPECT_THAT(run_procedure(enter_maintenance, id, 1min).get_message(), HasSubstr("not at full redundancy")) << id;
  cluster.start_server(10);
  ASSERT_TRUE(cluster.wait_until_healthy());

  cluster.crash_server(0);
  ASSERT_TRUE(cluster.wait_for_server_state(0, proto::DOWN));
  for (const ServerId id : {0, 7}) EXPECT_EQ(run_procedure(enter_maintenance, id, 1min).get_message(), "") << id;
  cluster.crash_server(7);
  cluster.start_server(0);
  EXPECT_EQ(run_procedure(leave_maintenance, 0, 1min).get_message(), "");
  cluster.start_server(7);
  EXPECT_EQ(run_procedure(leave_maintenance, 7, 1min).get_message(), "");
  EXPECT_EQ(get_status().health(), ClusterStatus::HEALTHY);
}

TEST_F(ServiceModeTest, StatusStaysHealthyThroughHandoversOfTheManager) {
  for (int count = 0; count < 20; ++count) {
    const ServerId leader = cluster.find_leader(kManagerRaftGroup);
    ASSERT_TRUE(set_mode({leader, {}}, proto::MAINTENANCE).is_ok());
    EXPECT_FALSE(
        cluster.wait_for_status([](const auto& status) { return status.health() != ClusterStatus::HEALTHY; }, 2s));
    ASSERT_NE(cluster.find_leader(kManagerRaftGroup), leader);
    ASSERT_TRUE(set_mode({leader, {}}, proto::IN_SERVICE).is_ok());
  }
}

TEST_F(ServiceModeTest, ClientsThatKeepCrashingDoNotKeepALeaderInPlace) {
  for (const proto::ServiceMode mode : {proto::MAINTENANCE, proto::DRAINING}) {
    const ServerId leader = cluster.find_leader(get_raft_group_of_shard(0));
    std::vector<SimulatedClient*> clients(30);
    for (size_t index = 0; index < clients.size(); ++index) {
      SimulatedClient& client = *(clients[index] = &cluster.add_client());
      const std::string name = fmt::format("{}-{}", describe_mode(mode), index);
      const auto write = [&] { return write_file(*client.file_system, kRootInode, name, make_test_data(1, 0)); };
      ASSERT_TRUE(cluster.run(client, write).is_ok());
    }
    for (size_t index = 0; index < clients.size(); ++index) {
      cluster.crash_client(*clients[index]);
      run_for(400ms);
      if (index == 5) {
        ASSERT_TRUE(set_mode({leader, {}}, mode).is_ok());
      }
    }
    EXPECT_NE(cluster.find_leader(get_raft_group_of_shard(0)), leader);
    ASSERT_TRUE(set_mode({leader, {}}, proto::IN_SERVICE).is_ok());
    run_for(10s);
  }
}

TEST_F(ServiceModeTest, StatusNamesAServerOnProbation) {
  for (int count = 0; count < 4; ++count) {
    cluster.crash_server(5);
    run_for(9s);
    cluster.start_server(5);
    run_for(1s);
  }
  EXPECT_TRUE(convert_status_to_json(get_status())["servers"][5]["probation"].get<bool>());
  EXPECT_THAT(format_status(get_status()), testing::ContainsRegex("server 5 .* on probation"));
}

TEST_F(ServiceModeTest, StatusShowsAnUnusableSuccessorOfARemovedDriveButNotThatDrive) {
  ASSERT_TRUE(set_mode({5, 1}, proto::DRAINING).is_ok());
  ASSERT_TRUE(run_procedure(wait_until_drained, ServerOrDrive{5, 1}, 10min).is_ok());
  ASSERT_TRUE(set_mode({5, 1}, proto::REMOVED).is_ok());
  SimulatedDrive& drive = *cluster.get_server(5).drives[1];
  drive.set_failing(true);
  run_for(10s);
  EXPECT_THAT(format_status(get_status()), testing::Not(HasSubstr("drive 1 of server 5")));

  cluster.crash_server(5);
  drive.set_failing(false);
  drive.restore(SimulatedDrive(SimulatedClusterOptions().drive_size));
  drive.flip_bit(0);
  cluster.start_server(5);
  run_for(10s);
  EXPECT_THAT(format_status(get_status()), testing::ContainsRegex("drive 1 of server 5 .* is out: .*erase-drive"));
}

// Three parity pieces need all seven servers.
TEST(ConcurrentChangeTest, ADrainAndACodeChangeAreCheckedAgainstEachOther) {
  SimulatedCluster cluster({.server_count = 7, .settings = {{"layout.data_pieces", "2"}}});
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  const auto set_parity = [&]() -> Task<Status> {
    proto::SetSetting::Request request;
    request.set_key("layout.parity_pieces");
    request.set_value("3");
    co_return (co_await client.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s)).get_status();
  };
  const std::vector<Status> statuses = cluster.run(client, [&] {
    std::vector<Task<Status>> changes;
    changes.push_back(set_parity());
    changes.push_back(set_service_mode(*client.cluster, {6}, proto::DRAINING));
    return when_all(std::move(changes));
  });
  EXPECT_EQ(std::ranges::count_if(statuses, &Status::is_ok), 1);
}

TEST(NewShardTest, IsNotListedWithoutAQuorum) {
  OperationsFixture fixture({.server_count = 8});
  proto::SetSetting::Request request;
  request.set_key("metadata.shards");
  request.set_value("12");
  ASSERT_TRUE(fixture.call_manager<proto::SetSetting>(request).is_ok());
  for (int count = 0; count < 200; ++count) {
    ASSERT_THAT(fixture.get_status().raft_groups_without_quorum(), testing::IsEmpty());
    fixture.run_for(20ms);
  }
}

}  // namespace
}  // namespace dcfs
