// A rebuild ends although a further fault lasts.
#include <gmock/gmock.h>

#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::IsEmpty;

class StalledRebuildFixture : public OperationsFixture {
 public:
  using OperationsFixture::OperationsFixture;

  const ClusterMap& get_map() { return cluster.get_administrator().cluster->get_map(); }

  // Counts the groups that have from one to `parity_count` members on `servers`.
  size_t count_rebuildable_groups(const std::set<ServerId>& servers) {
    size_t group_count = 0;
    for (const auto& [id, group] : get_map().get_groups().get_records()) {
      const uint32_t member_count = std::ranges::count_if(group.drive_ids(), [&](DriveId drive) {
        return servers.contains(get_map().find_server_of_drive(drive)->id());
      });
      group_count += member_count > 0 && member_count <= group.parity_count();
    }
    return group_count;
  }

  bool wait_for_rebuild(const std::set<ServerId>& servers, Duration timeout) {
    return cluster.wait_for_status([&](const auto&) { return count_rebuildable_groups(servers) == 0; }, timeout);
  }

  // Returns three servers with a replica of shard 0 and none of the manager.
  std::set<ServerId> choose_shard_quorum() {
    const auto& manager_members = get_map().get_raft_groups().find(kManagerRaftGroup)->members();
    std::set<ServerId> servers;
    for (const auto& member : get_map().get_raft_groups().find(get_raft_group_of_shard(0))->members()) {
      if (servers.size() < 3 &&
          std::ranges::count(manager_members, member.server_id(), &proto::RaftMember::server_id) == 0)
        servers.insert(member.server_id());
    }
    return servers;
  }

  void cut_link(ServerId left, ServerId right) {
    cluster.get_simulator().set_link_blocked(cluster.get_server(left).host, cluster.get_server(right).host, true);
    cluster.get_simulator().set_link_blocked(cluster.get_server(right).host, cluster.get_server(left).host, true);
  }
};

TEST(StalledRebuildTest, AShardWithoutAQuorumHoldsBackNoLostSlot) {
  StalledRebuildFixture fixture({.server_count = 16, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(40, kMiB);
  const std::set<ServerId> lost_servers = fixture.choose_shard_quorum();
  ASSERT_EQ(lost_servers.size(), 3);
  const auto replica_servers = fixture.get_status().replica_servers();
  ServerId stale_server = 0;
  while (std::ranges::count(replica_servers, stale_server) > 0) ++stale_server;

  // Only the shard can tell that the pieces which this server keeps are garbage.
  cluster.crash_server(stale_server);
  fixture.remove_files({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19});
  fixture.run_for(4s);
  for (const ServerId id : lost_servers) cluster.crash_server(id);
  cluster.start_server(stale_server);
  EXPECT_TRUE(fixture.wait_for_rebuild(lost_servers, 3min)) << fixture.count_rebuildable_groups(lost_servers);

  for (const ServerId id : lost_servers) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_until_healthy());
  fixture.run_for(30s);
  for (const auto& [id, group] : fixture.get_map().get_groups().get_records())
    EXPECT_EQ(group.former_members_size(), 0) << id;
  for (const ServerId id : {0, 1}) cluster.crash_server(id);
  EXPECT_THAT(fixture.list_unreadable_files(), IsEmpty());
}

TEST(StalledRebuildTest, StripesThatAShardWithoutAQuorumLeftUndecidedAreCountedOnceItReturns) {
  RecoveryFixture fixture(
      {.server_count = 16, .settings = {{"metadata.shards", "1"}, {"rebuild.grace_period", "10s"}}});
  // The lost members are swapped out only if that saves other stripes of their group.
  for (int index = 0; index < 1000; ++index) fixture.write_file(fmt::format("/{}", index), 64 * kKiB);
  const std::vector<ServerId> manager_servers = fixture.list_voters(kManagerRaftGroup);
  std::vector<ServerId> lost_servers = fixture.list_voters(get_raft_group_of_shard(0));
  std::erase_if(lost_servers, [&](ServerId id) { return std::ranges::count(manager_servers, id) > 0; });
  ASSERT_GE(lost_servers.size(), 3);
  lost_servers.resize(3);
  fixture.crash_servers(lost_servers);
  fixture.run_for(2min);
  ASSERT_EQ(fixture.recover_quorum().get_message(), "");
  fixture.run_for(1min);
  const uint64_t unavailable_count = fixture.get_status().unavailable_count();
  EXPECT_GT(unavailable_count, 0);
  EXPECT_EQ(unavailable_count, fixture.run_fsck().unavailable_stripe_count);
}

// The parameter is the seed.
class PartitionedWorkerTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionedWorkerTest, testing::Values(1, 2));

TEST_P(PartitionedWorkerTest, TheOnlyDestinationNeedNotReachTheMembers) {
  StalledRebuildFixture fixture({.seed = GetParam(), .settings = {{"metadata.shards", "1"}}});
  fixture.write_files(40, kMiB);
  // Eleven servers remain for groups of ten.
  fixture.cluster.wipe_server(11);
  ASSERT_TRUE(fixture.wait_for_rebuild({11}, 1min));
  for (const ServerId id : {7, 8}) fixture.cut_link(9, id);
  fixture.cluster.wipe_server(10);
  EXPECT_TRUE(fixture.wait_for_rebuild({10}, 5min)) << fixture.count_rebuildable_groups({10});
  fixture.cluster.get_simulator().unblock_all_links();
  for (const ServerId id : {0, 1}) fixture.cluster.crash_server(id);
  EXPECT_THAT(fixture.list_unreadable_files(), IsEmpty());
}

// The parameter is the downtime of each restart, in seconds.
class RestartingSourceTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Downtimes, RestartingSourceTest, testing::Values(0, 3));

// Without the restarts this rebuild takes 100 s.
TEST_P(RestartingSourceTest, ARebuildEndsAlthoughAServerRestartsFasterThanAPieceIsRead) {
  StalledRebuildFixture fixture({.server_count = 14, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(30, 8 * kMiB);
  for (ServerId id = 0; id < 14; ++id) cluster.get_server(id).drives[0]->set_speed({.bandwidth = 256 * kKiB});
  cluster.wipe_server(13);
  const TimePoint deadline = cluster.get_simulator().get_time() + 5min;
  while (!fixture.wait_for_rebuild({13}, 3s) && cluster.get_simulator().get_time() < deadline) {
    cluster.crash_server(12);
    fixture.run_for(GetParam() * 1s);
    cluster.start_server(12);
  }
  EXPECT_EQ(fixture.count_rebuildable_groups({13}), 0);
}

// Each restart replaces the tasks, in which server 0 is either a destination or one of the last three sources.
TEST(StalledRebuildTest, ARebuildEndsAlthoughADestinationOfEveryTaskKeepsRestarting) {
  StalledRebuildFixture fixture({.server_count = 7, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(12, 3 * kMiB);
  for (ServerId id = 1; id < 7; ++id) cluster.get_server(id).drives[0]->set_speed({.bandwidth = 256 * kKiB});
  for (const ServerId id : {5, 6}) cluster.wipe_server(id);
  fixture.run_for(8s);
  const TimePoint deadline = cluster.get_simulator().get_time() + 130s;
  while (!fixture.wait_for_rebuild({5, 6}, 3s) && cluster.get_simulator().get_time() < deadline) {
    cluster.crash_server(0);
    cluster.start_server(0);
  }
  EXPECT_EQ(fixture.count_rebuildable_groups({5, 6}), 0);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const ServerId id : {1, 2}) cluster.wipe_server(id);
  EXPECT_THAT(fixture.list_unreadable_files(), IsEmpty());
}

// The parameter is the seed.
class PartitionedRebuildTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionedRebuildTest, testing::Values(1, 2, 3));

// The first two of four racks cannot reach each other, so their servers reach too few members of most groups.
TEST_P(PartitionedRebuildTest, ACutBetweenTwoRacksDoesNotDelayARebuild) {
  constexpr ServerId kRackCount = 4;
  constexpr ServerId kServerCount = 16;
  OperationsFixture fixture({.seed = GetParam(),
                             .server_count = kServerCount,
                             .placement_rack_count = kRackCount,
                             .settings = {{"layout.max_pieces_per_rack", "2"}, {"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_files(100, kMiB);
  for (ServerId first = 0; first < kServerCount; first += kRackCount) {
    for (ServerId second = 1; second < kServerCount; second += kRackCount) {
      cluster.get_simulator().set_link_blocked(cluster.get_server(first).host, cluster.get_server(second).host, true);
      cluster.get_simulator().set_link_blocked(cluster.get_server(second).host, cluster.get_server(first).host, true);
    }
  }
  fixture.run_for(15s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.wipe_server(kServerCount - 4);
  ASSERT_TRUE(cluster.wait_for_server_state(kServerCount - 4, proto::OUT));
  const TimePoint start_time = cluster.get_simulator().get_time();
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.one_piece_lost_count() == 0; }, 5min));
  EXPECT_LT(to_seconds(cluster.get_simulator().get_time() - start_time), 2);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_TRUE(fixture.list_unreadable_files().empty());
}

class InterruptedRebuildTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedRebuildTest, testing::Values(2, 3));

TEST_P(InterruptedRebuildTest, FlappingMakesSlowSurvivorsWriteTheDataAtMostOnce) {
  StalledRebuildFixture fixture({.seed = GetParam(),
                                 .server_count = 14,
                                 .settings = {{"membership.down_timeout", "1s"}, {"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  proto::SetSetting::Request request;
  request.set_key("rebuild.grace_period");
  request.set_value("1s");
  ASSERT_TRUE(fixture.call_manager<proto::SetSetting>(request).is_ok());
  fixture.write_files(24, 8 * kMiB);
  for (ServerId id = 0; id < 14; ++id) cluster.get_server(id).drives[0]->set_speed({.bandwidth = 4 * kMiB});
  const auto old_status = fixture.get_status();
  ServerId victim = 0;
  while (std::ranges::count(old_status.replica_servers(), victim) > 0) ++victim;
  for (int flap = 0; flap < 10; ++flap) {
    cluster.get_server(victim).process->pause();
    fixture.run_for(2500ms);
    cluster.get_server(victim).process->resume();
    fixture.run_for(500ms);
  }
  ASSERT_TRUE(cluster.wait_until_healthy());
  fixture.run_for(2s);
  const auto status = fixture.get_status();
  uint64_t written_bytes = 0;
  for (const auto& server : status.servers()) {
    for (const TrafficClass traffic_class : {TrafficClass::kUrgentRebuild, TrafficClass::kGentleRebuild})
      written_bytes += server.drives(0).written_bytes(static_cast<int>(traffic_class));
  }
  EXPECT_GT(written_bytes, 0);
  EXPECT_LE(written_bytes, old_status.servers(victim).drives(0).used_bytes());
}

TEST(StalledRebuildTest, ASourceThatReturnsWithAnOldDiskDuringARebuildLeavesNoPieceMissing) {
  StalledRebuildFixture fixture({.server_count = 14, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  const SimulatedDrive old_disk = *cluster.get_server(12).drives[0];
  fixture.write_files(10, 8 * kMiB);
  fixture.write_files(200, kBlockSize);
  for (ServerId id = 0; id < 14; ++id) cluster.get_server(id).drives[0]->set_speed({.bandwidth = kMiB});
  cluster.wipe_server(13);
  ASSERT_TRUE(cluster.wait_for_server_state(13, proto::OUT));
  fixture.run_for(1s);
  cluster.crash_server(12);
  cluster.get_server(12).drives[0]->restore(old_disk);
  cluster.start_server(12);
  ASSERT_GT(fixture.count_rebuildable_groups({13}), 0);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const ServerId id : {0, 1}) cluster.crash_server(id);
  EXPECT_THAT(fixture.list_unreadable_files(), IsEmpty());
}

TEST(StalledRebuildTest, AReadFindsThePiecesOfFormerMembersBeforeATaskHasCopiedThem) {
  StalledRebuildFixture fixture({.server_count = 5, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  const SimulatedDrive old_disk = *cluster.get_server(2).drives[0];
  fixture.write_files(60, kBlockSize);
  for (const ServerId id : {2, 3, 4}) cluster.crash_server(id);
  cluster.get_server(2).drives[0]->restore(old_disk);
  cluster.start_server(2);
  ASSERT_TRUE(fixture.wait_for_rebuild({3, 4}, 2min));

  // No task can reach a source, as if its reads were queued behind others.
  for (ServerId source = 0; source < 5; ++source) {
    for (ServerId id = 0; id < 5; ++id) {
      cluster.get_simulator().set_address_blocked(cluster.get_server(source).host,
                                                  cluster.get_server(id).record.data_address(), true);
    }
  }
  for (const ServerId id : {3, 4}) cluster.start_server(id);
  EXPECT_THAT(fixture.list_unreadable_files(), IsEmpty());
  cluster.get_simulator().unblock_all_links();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(fixture.list_unreadable_files(), IsEmpty());
}

}  // namespace
}  // namespace dcfs
