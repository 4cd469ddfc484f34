// Causes of long delays that the random fault simulation has found.
#include "admin/service_modes.h"
#include "client/stripe/hedge_policy.h"
#include "client/stripe/stripe_io.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

SimulatedClusterOptions make_options(uint32_t server_count, std::string grace_period, uint64_t seed = 1) {
  SimulatedClusterOptions options = make_small_stripe_options(seed);
  options.server_count = server_count;
  options.settings["metadata.shards"] = "1";
  options.settings["rebuild.grace_period"] = std::move(grace_period);
  return options;
}

Duration time_writes(ClusterWithFiles& cluster, TestClient& client, int count, size_t size = kBlockSize) {
  const TimePoint start_time = cluster.get_now();
  for (; count > 0; --count) {
    const std::string name = std::to_string(cluster.get_file_count());
    const Status status =
        client.run([&](FileSystem& files) { return write_file(files, kRootInode, name, cluster.declare_file(size)); })
            .get_status();
    EXPECT_TRUE(status.is_ok()) << status.to_string();
  }
  return cluster.get_now() - start_time;
}

void set_cut_off(ClusterWithFiles& cluster, TestClient& client, ServerId server, bool is_cut_off) {
  cluster.get_simulator().set_link_blocked(client.get_client().host, cluster.get_server(server).host, is_cut_off);
}

void restart_after_rebuild(ClusterWithFiles& cluster, ServerId server, Duration downtime) {
  cluster.crash_server(server);
  cluster.run_for(downtime);
  cluster.start_server(server);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.wait_until_healthy());
}

TEST(LatencyBoundTest, ALeaderReachesAnotherShardThroughAServerThatHasNoReplica) {
  SimulatedClusterOptions options = make_options(15, "60s");
  options.settings["metadata.shards"] = "2";
  ClusterWithFiles cluster(options);
  TestClient client(cluster);
  std::array<InodeId, 2> directories{};
  for (const std::string name : {"a", "b"}) {
    const InodeId directory = client.make_directory(name);
    directories.at(get_owner_shard(directory)) = directory;
  }
  const InodeId file = client.create("file", kWritable, directories[1]).attributes.inode_id();
  const std::string leader_host = cluster.get_server(cluster.find_leader(get_raft_group_of_shard(0))).host;
  const auto& groups = client.get_client().cluster->get_map().get_raft_groups();
  for (const auto& member : groups.find(get_raft_group_of_shard(1))->members()) {
    cluster.get_simulator().set_link_blocked(leader_host, cluster.get_server(member.server_id()).host, true);
  }
  const TimePoint start_time = cluster.get_now();
  EXPECT_TRUE(client.run([&](FileSystem& files) { return files.link(file, directories[0], "link"); }).is_ok());
  EXPECT_LT(cluster.get_now() - start_time, 2s);
}

TEST(LatencyBoundTest, AServerThatIsCutOffFromTheManagersLeaderReportsThroughARelayInTime) {
  SimulatedClusterOptions options = make_options(8, "0s");
  options.settings["membership.down_timeout"] = "1200ms";
  ClusterWithFiles cluster(options);
  cluster.run_for(3s);
  const std::string leader_host = cluster.get_server(cluster.find_leader(kManagerRaftGroup)).host;
  // A replica that is cut off too reports that there is no leader.
  const ServerId follower = (cluster.find_leader(kManagerRaftGroup) + 1) % 5;
  cluster.get_simulator().set_link_blocked(leader_host, cluster.get_server(follower).host, true);
  for (const ServerId id : {5, 6, 7})
    cluster.get_simulator().set_link_blocked(cluster.get_server(id).host, leader_host, true);
  const auto& servers = cluster.get_administrator().cluster->get_map().get_servers().get_records();
  const auto has_lost_server = [&] {
    return std::ranges::any_of(servers, [](const auto& entry) { return entry.second.state() != proto::UP; });
  };
  EXPECT_FALSE(cluster.get_simulator().run_until(has_lost_server, 10s));
}

TEST(LatencyBoundTest, AReadOfADeletedStripeDoesNotWaitForSilentServers) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.write_files(1, kBlockSize);
  TestClient client(cluster);
  const InodeId inode = client.lookup("0")->inode_id();
  const proto::Stripe stripe =
      client.run([&](FileSystem& files) { return files.list_extents(inode); })->front().stripe();
  ASSERT_TRUE(client.remove("0").is_ok());
  cluster.run_for(5s);
  ClusterClient& view = *client.get_client().cluster;
  const proto::GroupRecord& group = *view.get_map().get_groups().find(stripe.group_id());
  for (const int slot : {0, 1})
    set_cut_off(cluster, client, view.get_map().find_server_of_drive(group.drive_ids(slot))->id(), true);
  const TimePoint start_time = cluster.get_now();
  const auto read_stripe = [&](FileSystem&) -> Task<ErrorCode> {
    StripeReader reader(view);
    co_return (co_await reader.read(stripe, 0, kBlockSize, {})).get_code();
  };
  EXPECT_EQ(client.run(read_stripe), ErrorCode::kNotFound);
  EXPECT_LT(cluster.get_now() - start_time, 1s);
}

TEST(LatencyBoundTest, AReadThatQueuedForLongFollowsAnOverwriteOfItsStripe) {
  constexpr size_t kFileSize = 16 * kMiB;
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.write_files(1, kFileSize);
  const std::string contents = make_test_string(kFileSize, 0);
  TestClient reader(cluster, {.memory_limit = 16 * kMiB});
  TestClient writer(cluster);
  const InodeId inode = reader.lookup("0")->inode_id();
  const FileHandle handle = reader.open(inode, {.is_direct = true});
  cluster.set_limits(reader.get_client(), {.link = {.bandwidth = 256 * kKiB, .queue_bytes = 128 * kKiB}});
  for (size_t offset = 0; offset < kFileSize; offset += kMiB) {
    reader.spawn([&, offset](FileSystem& files) -> Task<> {
      const auto data = co_await files.read(handle, offset, kMiB);
      EXPECT_TRUE(data.is_ok() && flatten_chain(*data).get_string_view() == contents.substr(offset, kMiB))
          << data.get_status().to_string();
    });
  }
  cluster.run_for(30s);
  const FileHandle write_handle = writer.open(inode, kWritable);
  for (size_t offset = 0; offset < kFileSize; offset += kMiB) {
    ASSERT_TRUE(writer.write(write_handle, offset, contents.substr(offset, kMiB)).is_ok());
  }
  ASSERT_TRUE(writer.close(write_handle).is_ok());
  ASSERT_FALSE(reader.is_idle());
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return reader.is_idle(); }, 3min));
}

TEST(LatencyBoundTest, ALeaderIsNotMovedWhileACrashedClientsSessionExpires) {
  for (const proto::ServiceMode mode : {proto::MAINTENANCE, proto::DRAINING}) {
    ClusterWithFiles cluster(make_options(8, "60s"));
    TestClient client(cluster);
    TestClient other(cluster);
    SimulatedClient& administrator = cluster.add_rpc_client(Role::kAdministrator);
    const ServerOrDrive leader{cluster.find_leader(get_raft_group_of_shard(0)), {}};
    cluster.crash_client(client.get_client());
    cluster.run_for(1500ms);
    ASSERT_TRUE(
        cluster.run(administrator, [&] { return set_service_mode(*administrator.cluster, leader, mode); }).is_ok());
    cluster.run_for(2s);
    const TimePoint start_time = cluster.get_now();
    other.make_directory("a");
    EXPECT_LT(cluster.get_now() - start_time, 500ms);
    cluster.run_for(5s);
    EXPECT_NE(cluster.find_leader(get_raft_group_of_shard(0)), leader.server);
  }
}

TEST(LatencyBoundTest, AClientThatDoubtsItsMapDoesNotWaitForTheTimeoutOfItsSource) {
  ClusterWithFiles cluster(make_options(8, "60s"));
  SimulatedClient& administrator = cluster.add_rpc_client(Role::kAdministrator);
  SimulatedClient& client = cluster.add_rpc_client();
  const uint64_t epoch = client.cluster->get_map().get_epoch();
  cluster.get_simulator().set_link_blocked(cluster.get_server(0).host, client.host, true);  // The first seed.
  ASSERT_TRUE(
      cluster.run(administrator, [&] { return set_service_mode(*administrator.cluster, {7, {}}, proto::DRAINING); })
          .is_ok());
  cluster.run_for(200ms);
  ASSERT_EQ(client.cluster->get_map().get_epoch(), epoch);
  for (int count = 0; count < 4; ++count) {
    client.process->run_function([&] { client.cluster->verify_map_source(); });
    cluster.run_for(150ms);
  }
  EXPECT_GT(client.cluster->get_map().get_epoch(), epoch);
}

TEST(LatencyBoundTest, TheFileSystemCheckDoesNotTrustTheMapOfAServerThatIsCutOff) {
  ClusterWithFiles cluster(make_options(8, "0s"));
  for (ServerId id = 1; id < 8; ++id) {
    cluster.get_simulator().set_link_blocked(cluster.get_server(id).host, cluster.get_server(0).host, true);
    cluster.get_simulator().set_link_blocked(cluster.get_server(0).host, cluster.get_server(id).host, true);
  }
  ASSERT_TRUE(cluster.wait_for_server_state(0, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.write_files(4, 100 * kKiB);
  EXPECT_TRUE(cluster.check_pieces().is_clean());
}

TEST(LatencyBoundTest, SmallWritesAvoidDrivesThatAreModeratelySlow) {
  ClusterWithFiles cluster(make_options(8, "60s"));
  TestClient client(cluster);
  for (const ServerId id : {1, 4}) cluster.get_server(id).drives[0]->set_extra_delay(100ms);
  EXPECT_LT(time_writes(cluster, client, 50), 2s);
}

TEST(LatencyBoundTest, ASlowServerIsNotDiscoveredDriveByDrive) {
  SimulatedClusterOptions options = make_options(8, "60s");
  options.drives_per_server = 8;
  ClusterWithFiles cluster(options);
  TestClient client(cluster);
  for (const auto& drive : cluster.get_server(1).drives) drive->set_extra_delay(1s);
  EXPECT_LT(time_writes(cluster, client, 50), 1s);
}

TEST(LatencyBoundTest, OneSlowDriveDoesNotMaskASlowerOne) {
  ClusterWithFiles cluster(make_options(12, "60s"));
  cluster.get_server(1).drives[0]->set_extra_delay(110ms);
  cluster.get_server(4).drives[0]->set_extra_delay(9s);
  for (int count = 0; count < 10; ++count) {
    TestClient client(cluster);
    EXPECT_LT(time_writes(cluster, client, 1, 100 * kKiB), 600ms);
    cluster.run_for(1s);
  }
}

TEST(LatencyBoundTest, SlowRepliesDoNotPostponeTheReconstructionOfARead) {
  HedgePolicy policy;
  for (int count = 0; count < 10; ++count) policy.record_latency(TrafficClass::kClientRead, kBlockSize, 3s);
  EXPECT_LT(policy.get_slow_drive_delay(TrafficClass::kClientRead, kBlockSize), 2s);
}

TEST(LatencyBoundTest, DrivesThatWereSlowEarlierDoNotKeepAWriterOnOneThatIsSlowNow) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  TestClient client(cluster);
  for (const ServerId first_id : {0, 2}) {
    for (const ServerId id : {first_id, first_id + 1}) cluster.get_server(id).drives[0]->set_extra_delay(5s);
    for (int count = 0; count < 80; ++count) {
      EXPECT_LT(time_writes(cluster, client, 1), 2500ms);
      cluster.run_for(500ms);
    }
    for (const ServerId id : {first_id, first_id + 1}) cluster.get_server(id).drives[0]->set_extra_delay(0s);
    cluster.run_for(5s);  // Their delayed requests end.
  }
}

// The first loss moves every group off a server, which gets none back before the second.
TEST(LatencyBoundTest, ASmallClusterKeepsAGroupWithoutEachOfItsServers) {
  ClusterWithFiles cluster(make_options(5, "0s"));
  cluster.write_files(4, 100 * kKiB);
  TestClient client(cluster);
  restart_after_rebuild(cluster, 1, 10s);
  cluster.get_server(2).drives[0]->set_failing(true);
  set_cut_off(cluster, client, 3, true);
  cluster.run_for(3s);
  EXPECT_LT(time_writes(cluster, client, 10), 5s);
}

TEST(LatencyBoundTest, ProbationLeavesAClientEnoughServers) {
  ClusterWithFiles cluster(make_options(5, "0s"));
  TestClient client(cluster);
  for (const ServerId id : {1, 2}) restart_after_rebuild(cluster, id, 30s);
  set_cut_off(cluster, client, 3, true);
  EXPECT_LT(time_writes(cluster, client, 10), 5s);
}

}  // namespace
}  // namespace dcfs
