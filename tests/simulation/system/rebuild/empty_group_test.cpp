#include <gmock/gmock.h>

#include "admin/recovery/backup/backup.h"
#include "admin/service_modes.h"
#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

TEST(EmptyGroupTest, DrainEndsAlthoughAServerWasLostInAPowerCut) {
  OperationsFixture fixture({.server_count = 12, .drives_per_server = 2});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(20, 10 * kKiB);
  fixture.write_files(6, 17 * kMiB);
  for (ServerId id = 0; id < 12; ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < 11; ++id) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  // This leaves the groups no destination for the drained slots, so they have to retire.
  cluster.wipe_server(0);
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  const Status status = cluster.run(client, [&]() -> Task<Status> {
    DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(*client.cluster, {7, {}}, proto::DRAINING));
    co_return co_await wait_until_drained(*client.cluster, {7, {}}, 3min);
  });
  EXPECT_EQ(status.get_message(), "");
  EXPECT_TRUE(fixture.list_unreadable_files().empty());
}

TEST(EmptyGroupTest, StatusCountsRestoredStripesInRetiredGroups) {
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
  ASSERT_EQ(fixture.read_tree().at("/file"), kUnreadable);
  EXPECT_FALSE(fixture.run_fsck().is_clean());
  fixture.run_for(20s);
  EXPECT_EQ(fixture.get_status().health(), proto::GetClusterStatus::UNAVAILABLE);
  EXPECT_GT(fixture.get_status().unavailable_count(), 0);

  fixture.remove_file("/file");
  EXPECT_TRUE(cluster.wait_until_healthy(10min));
}

TEST(EmptyGroupTest, StatusCountsTheDeletedStripesOfAShardThatIsRestoredAlone) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/20));
  for (int index = 0; index < 20; ++index) fixture.write_file(fmt::format("/{}", index), 4 * kKiB);
  ASSERT_TRUE(fixture.back_up().is_ok());
  for (int index = 0; index < 10; ++index) fixture.remove_file(fmt::format("/{}", index));
  fixture.run_for(10s);
  fixture.erase_replicas(get_raft_group_of_shard(0));
  ASSERT_EQ(fixture.restore().get_message(), "");
  EXPECT_NE(fixture.get_status().health(), proto::GetClusterStatus::HEALTHY);
  fixture.run_for(10s);
  EXPECT_EQ(fixture.get_status().unavailable_count(), 10);
  EXPECT_EQ(fixture.run_fsck().unavailable_stripe_count, 10);

  for (int index = 0; index < 10; ++index) fixture.remove_file(fmt::format("/{}", index));
  EXPECT_TRUE(fixture.cluster.wait_until_healthy(1min));
}

class AbsentHolderTest : public testing::Test, public RecoveryFixture {
 protected:
  static constexpr ServerId kDrainedServer = 11;

  Status set_mode(proto::ServiceMode mode) {
    SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
    return cluster.run(client, [&]() -> Task<Status> {
      DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(*client.cluster, {kDrainedServer, {}}, mode));
      co_return co_await wait_until_drained(*client.cluster, {kDrainedServer, {}}, 2min);
    });
  }
};

TEST_F(AbsentHolderTest, AServerThatWasRemovedSinceTheBackupCanBeDrainedAndRemovedAgain) {
  write_directories("/d", 6);
  ASSERT_TRUE(back_up().is_ok());
  for (const auto mode : {proto::DRAINING, proto::REMOVED}) ASSERT_EQ(set_mode(mode).get_message(), "");
  cluster.wipe_server(kDrainedServer);
  erase_stores(list_running_servers(), "");
  ASSERT_EQ(restore().get_message(), "");
  ASSERT_TRUE(cluster.wait_for_server_state(kDrainedServer, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_NE(set_mode(proto::REMOVED).get_message(), "");
  ASSERT_TRUE(run_fsck().is_clean());
  for (const auto mode : {proto::DRAINING, proto::REMOVED}) EXPECT_EQ(set_mode(mode).get_message(), "");
  EXPECT_THAT(list_differences(read_tree(), expected), testing::IsEmpty());
}

// The parameter is the time for which the shard is without a replica.
class AuditPauseTest : public testing::TestWithParam<int>, public RecoveryFixture {};

INSTANTIATE_TEST_SUITE_P(OutageSeconds, AuditPauseTest, testing::Range(0, 10, 2));

TEST_P(AuditPauseTest, HealthReturnsSoonAfterTheLastUnavailableFileIsDeleted) {
  write_file("/file", 2 * kMiB);
  ASSERT_TRUE(back_up().is_ok());
  remove_file("/file");
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.used_raw_bytes() == 0; }, 1min));
  run_for(5s);
  erase_stores(list_running_servers(), fmt::format("{}-", get_raft_group_of_shard(0)));
  run_for(GetParam() * 1s);
  ASSERT_EQ(restore().get_message(), "");
  ASSERT_GT(run_fsck().unavailable_stripe_count, 0);
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.unavailable_count() > 0; }, 1min));
  run_for(2s);
  remove_file("/file");
  run_for(5s);
  ASSERT_EQ(run_fsck().unavailable_stripe_count, 0);
  EXPECT_TRUE(cluster.wait_until_healthy(10s));
}

}  // namespace
}  // namespace dcfs
