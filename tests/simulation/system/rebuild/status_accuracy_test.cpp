// The status and the refusals of commands must not understate what the manager knows, or has yet to find out.
#include <gmock/gmock.h>

#include "admin/recovery/backup/backup.h"
#include "admin/service_modes.h"
#include "admin/status/overdue_servers.h"
#include "admin/status/status_report.h"
#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using StatusMethod = proto::GetClusterStatus;
using testing::HasSubstr;

void transfer_manager_leadership(SimulatedCluster& cluster) {
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  SimulatedClient& client = cluster.get_administrator();
  proto::TransferLeadership::Request request;
  for (const auto& member : client.cluster->get_map().get_raft_groups().find(kManagerRaftGroup)->members()) {
    if (member.server_id() != leader) request.set_replica_id(member.replica_id());
  }
  const auto transfer = [&] {
    return client.cluster->get_endpoint().call<proto::TransferLeadership>(cluster.get_server(leader).record.address(),
                                                                          request, {5s});
  };
  ASSERT_EQ(cluster.run(client, transfer).get_status().get_message(), "");
}

// The drives and shards answer the new leader's audits late, as they do in a large cluster.
void expect_same_loss_after_handover(SimulatedCluster& cluster) {
  const StatusMethod::Response previous = *cluster.get_status();
  ASSERT_EQ(previous.health(), StatusMethod::UNAVAILABLE);
  ASSERT_GT(previous.unavailable_count(), 0);
  const ServerId previous_leader = cluster.find_leader(kManagerRaftGroup);
  for (ServerId source = 0; source < cluster.get_server_count(); ++source) {
    for (ServerId id = 0; id < cluster.get_server_count() && source != previous_leader; ++id) {
      cluster.get_simulator().set_address_blocked(cluster.get_server(source).host,
                                                  cluster.get_server(id).record.data_address(), true);
    }
  }
  transfer_manager_leadership(cluster);
  const auto differs = [&](const StatusMethod::Response& status) {
    EXPECT_EQ(status.health(), StatusMethod::UNAVAILABLE);
    EXPECT_EQ(status.unavailable_count(), previous.unavailable_count());
    EXPECT_EQ(status.stripe_count(), previous.stripe_count());
    return testing::Test::HasFailure();
  };
  cluster.wait_for_status(differs, 2s);
  cluster.get_simulator().unblock_all_links();
  cluster.wait_for_status(differs, 10s);
  EXPECT_NE(cluster.find_leader(kManagerRaftGroup), previous_leader);
}

// Four of the seven servers return from a power cut with drives from before the files.
class MissingStripeStatusTest : public testing::Test, public OperationsFixture {
 protected:
  MissingStripeStatusTest() : OperationsFixture({.server_count = 7}) {
    std::vector<SimulatedDrive> old_drives;
    for (const ServerId id : {0, 1, 2, 3}) old_drives.push_back(*cluster.get_server(id).drives[0]);
    write_files(100, 4 * kKiB);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
    for (ServerId id = 0; id < old_drives.size(); ++id) cluster.get_server(id).drives[0]->restore(old_drives[id]);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
  }
};

TEST_F(MissingStripeStatusTest, ANewLeaderReportsTheStripesThatItsPredecessorFoundMissing) {
  run_for(30s);
  ASSERT_NO_FATAL_FAILURE(expect_same_loss_after_handover(cluster));
  remove_files(list_unreadable_files());
  EXPECT_TRUE(cluster.wait_until_healthy());
  transfer_manager_leadership(cluster);
  EXPECT_FALSE(cluster.wait_for_status([](const auto& status) { return status.unavailable_count() > 0; }, 5s));
}

TEST_F(MissingStripeStatusTest, TheCountsAreNotExactUntilTheAuditHasEnded) {
  std::set<uint64_t> exact_counts;
  cluster.wait_for_status(
      [&](const StatusMethod::Response& status) {
        if (!status.is_counting_stripes() && status.health() != StatusMethod::HEALTHY && !status.is_rebuild_active())
          exact_counts.insert(status.unavailable_count());
        return false;
      },
      30s);
  EXPECT_THAT(exact_counts, testing::ElementsAre(list_unreadable_files().size()));
}

TEST(RetiredGroupStatusTest, ANewLeaderReportsTheStripesThatItsPredecessorFoundInRetiredGroups) {
  RecoveryFixture fixture;
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_file("/file", 2 * kMiB);
  ASSERT_TRUE(fixture.back_up().is_ok());
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  ASSERT_TRUE(cluster.run(client, [&] { return recovery::release_backup(*client.cluster); }).is_ok());
  proto::SetSetting::Request request;
  request.set_key("layout.data_pieces");
  request.set_value("3");
  const auto set_code = [&] { return client.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s); };
  ASSERT_TRUE(cluster.run(client, set_code).is_ok());
  fixture.run_for(3min);
  fixture.erase_replicas(get_raft_group_of_shard(0));
  fixture.run_for(5s);
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  fixture.run_fsck();
  fixture.run_for(1min);
  ASSERT_NO_FATAL_FAILURE(expect_same_loss_after_handover(cluster));

  fixture.remove_file("/file");
  EXPECT_TRUE(cluster.wait_until_healthy(10min));
}

TEST(DelayedHeartbeatTest, ItDoesNotBringADeadServerBack) {
  constexpr ServerId kDeadServer = 11;
  SimulatedCluster cluster;
  cluster.crash_server(kDeadServer);
  ASSERT_TRUE(cluster.wait_for_server_state(kDeadServer, proto::DOWN));
  proto::Heartbeat::Request heartbeat;
  *heartbeat.mutable_server() = cluster.get_server(kDeadServer).record;
  heartbeat.set_incarnation(cluster.get_status()->servers(kDeadServer).incarnation());
  heartbeat.set_max_feature_level(kMaxFeatureLevel.number);
  heartbeat.set_sequence(1000);
  SimulatedClient& sender = cluster.get_administrator();
  for (int copy = 0; copy < 2; ++copy) {
    const auto send = [&] { return sender.cluster->call_leader<proto::Heartbeat>(kManagerRaftGroup, heartbeat, 5s); };
    ASSERT_EQ(cluster.run(sender, send).get_status().get_message(), "");
    cluster.get_simulator().run_for(1s);
    EXPECT_EQ(sender.cluster->get_map().get_servers().find(kDeadServer)->state(), proto::DOWN);
  }
}

TEST(SilentMajorityTest, TheClusterIsNotHealthyAfterTheDownTimeout) {
  OperationsFixture fixture({.server_count = 24, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(10, kMiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  const StatusMethod::Response status = fixture.get_status();
  std::vector<ServerId> silent_servers;
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    if (std::ranges::count(status.replica_servers(), id) == 0) silent_servers.push_back(id);
  }
  for (const ServerId id : silent_servers) cluster.get_server(id).process->pause();
  fixture.run_for(2500ms);
  EXPECT_NE(fixture.get_status().health(), StatusMethod::HEALTHY);
  EXPECT_TRUE(fixture.get_status().is_counting_stripes());
  const StatusMethod::Response later_status = mark_overdue_servers_down(fixture.get_status());
  for (const StatusMethod::Server& server : later_status.servers()) {
    const proto::Availability state =
        std::ranges::count(silent_servers, server.record().id()) > 0 ? proto::DOWN : proto::UP;
    EXPECT_EQ(server.record().state(), state) << server.record().id();
    EXPECT_EQ(server.drives(0).state(), state) << server.record().id();
  }
  for (const ServerId id : silent_servers) cluster.get_server(id).process->resume();
  EXPECT_TRUE(cluster.wait_until_healthy(2s));
  EXPECT_EQ(fixture.get_status().map_epoch(), status.map_epoch());
}

class StatusTextTest : public testing::TestWithParam<uint64_t>, public OperationsFixture {
 protected:
  StatusTextTest()
      : OperationsFixture({.seed = GetParam(), .server_count = 13, .settings = {{"metadata.shards", "1"}}}) {
    write_files(24, 8 * kMiB);
    write_files(200, kBlockSize);
  }

  // Crashes three servers without a Raft replica.
  std::vector<ServerId> lose_three_servers() {
    const auto replica_servers = get_status().replica_servers();
    std::vector<ServerId> servers;
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      cluster.get_server(id).drives[0]->set_speed({.bandwidth = 2 * kMiB});
      if (servers.size() < 3 && std::ranges::count(replica_servers, id) == 0) servers.push_back(id);
    }
    for (const ServerId id : servers) cluster.crash_server(id);
    return servers;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, StatusTextTest, testing::Values(1, 2));

TEST_P(StatusTextTest, DoesNotAdviseDeletingFilesWhenTheirServersHaveReturned) {
  const std::vector<ServerId> servers = lose_three_servers();
  run_for(1min);
  ASSERT_GT(get_status().unavailable_count(), 0);
  for (const ServerId id : servers) cluster.begin_server_start(id);
  const auto is_healthy = [](const StatusMethod::Response& status) {
    EXPECT_THAT(format_status(status), testing::Not(HasSubstr("delete the files")));
    return HasFailure() || status.health() == StatusMethod::HEALTHY;
  };
  EXPECT_TRUE(cluster.wait_for_status(is_healthy, 2min));
}

TEST_P(StatusTextTest, AdvisesDeletingFilesWhenTheirServersHaveReturnedEmpty) {
  const std::vector<ServerId> servers = lose_three_servers();
  for (const ServerId id : servers) cluster.wipe_server(id);
  run_for(1min);
  for (const ServerId id : servers) cluster.start_server(id);
  run_for(1min);
  const auto lacks_advice = [](const auto& status) {
    return format_status(status).find("delete the files") == std::string::npos;
  };
  EXPECT_FALSE(cluster.wait_for_status(lacks_advice, 1min)) << format_status(get_status());
}

TEST_P(StatusTextTest, TheRemainingRebuildExcludesUnavailableStripes) {
  lose_three_servers();
  run_for(25s);
  ASSERT_GT(get_status().unavailable_count(), 0);
  EXPECT_EQ(get_status().rebuild_remaining_bytes(), 0);
}

TEST_P(StatusTextTest, DoesNotCallEverythingReadableWhenOnlyTheManagersServersHaveRestarted) {
  const auto members =
      cluster.get_administrator().cluster->get_map().get_raft_groups().find(kManagerRaftGroup)->members();
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  for (const auto& member : members) cluster.begin_server_start(member.server_id());
  const auto has_lost_servers = [](const StatusMethod::Response& status) {
    EXPECT_THAT(format_status(status), testing::Not(HasSubstr("everything is readable")));
    EXPECT_NE(status.health(), StatusMethod::HEALTHY);
    return HasFailure() || std::ranges::any_of(status.servers(), [](const auto& server) {
             return server.record().state() == proto::DOWN;
           });
  };
  EXPECT_TRUE(cluster.wait_for_status(has_lost_servers, 1min));
  EXPECT_EQ(get_status().health(), StatusMethod::UNAVAILABLE);
}

TEST(RemovalAdviceTest, DoesNotSayToWaitForARebuildThatHasEnded) {
  RecoveryFixture fixture;
  SimulatedCluster& cluster = fixture.cluster;
  const auto remove_server = [&](bool is_forced) {
    SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
    return cluster.run(client, [&] { return set_service_mode(*client.cluster, {11, {}}, proto::REMOVED, is_forced); });
  };
  fixture.write_directories("/directory-", 3);
  ASSERT_TRUE(fixture.back_up().is_ok());
  cluster.wipe_server(11);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  ASSERT_EQ(remove_server(false).get_message(), "");

  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  fixture.run_for(5min);
  EXPECT_THAT(
      remove_server(false).get_message(),
      testing::AllOf(HasSubstr("its slots are rebuilt"), HasSubstr("--force"), testing::Not(HasSubstr("wait for"))));
  EXPECT_EQ(remove_server(true).get_message(), "");
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), testing::IsEmpty());
}

}  // namespace
}  // namespace dcfs
