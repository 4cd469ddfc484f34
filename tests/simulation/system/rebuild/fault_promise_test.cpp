#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

SimulatedClusterOptions make_options(uint32_t server_count, std::string grace_period) {
  SimulatedClusterOptions options = make_small_stripe_options(1);
  options.server_count = server_count;
  options.settings["metadata.shards"] = "1";
  options.settings["rebuild.grace_period"] = std::move(grace_period);
  return options;
}

// By rebuilds and by rebalancing. The counters restart with their server.
uint64_t count_moved_bytes(SimulatedCluster& cluster) {
  uint64_t bytes = 0;
  const auto status = cluster.get_status();
  for (const auto& server : status->servers()) {
    for (const TrafficClass traffic_class :
         {TrafficClass::kUrgentRebuild, TrafficClass::kGentleRebuild, TrafficClass::kMaintenance}) {
      bytes += server.drives(0).written_bytes(static_cast<int>(traffic_class));
    }
  }
  return bytes;
}

TEST(PausedServerTest, FortySecondsRebuildNothing) {
  ClusterWithFiles cluster(make_options(14, "60s"));
  cluster.write_files(4, 2 * kMiB);
  SimulatedProcess& process = *cluster.get_server(cluster.find_leader(kManagerRaftGroup)).process;
  process.pause();
  const TimePoint resume_time = cluster.get_now() + 40s;
  cluster.write_files(4, 2 * kMiB);
  cluster.run_for(resume_time - cluster.get_now());
  process.resume();
  cluster.run_for(30s);
  cluster.expect_full_redundancy();
  EXPECT_EQ(cluster.get_status()->rebuilt_bytes(), 0);
  EXPECT_EQ(count_moved_bytes(cluster), 0);
}

// The number of servers that flap, and the seconds for which they are down and up.
class FlappingServerTest : public testing::TestWithParam<std::tuple<ServerId, int, int>> {};

INSTANTIATE_TEST_SUITE_P(OfAnyLength, FlappingServerTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(1, 3, 8, 15), testing::Values(1, 20)));

TEST_P(FlappingServerTest, TwentyFlapsMoveTheDataAtMostOnce) {
  const auto [server_count, down_seconds, up_seconds] = GetParam();
  SimulatedClusterOptions options = make_options(9, "10s");
  options.settings["layout.data_pieces"] = "4";
  ClusterWithFiles cluster(options);
  cluster.write_files(4, 4 * kMiB);
  uint64_t stored_bytes = 0;
  for (ServerId id = 0; id < server_count; ++id)
    stored_bytes += cluster.get_status()->servers(id).drives(0).used_bytes();

  for (int flap = 0; flap < 20; ++flap) {
    for (ServerId id = 0; id < server_count; ++id) cluster.get_server(id).process->pause();
    cluster.run_for(down_seconds * 1s);
    for (ServerId id = 0; id < server_count; ++id) cluster.get_server(id).process->resume();
    cluster.run_for(up_seconds * 1s);
  }
  cluster.expect_full_redundancy();
  EXPECT_LE(count_moved_bytes(cluster), stored_bytes);
}

class ThreeLossesTest : public testing::Test {
 protected:
  ThreeLossesTest() {
    cluster.write_files(40, 100 * kKiB);
    const auto status = cluster.get_status();
    for (ServerId id = cluster.get_server_count(); id-- > 0 && victims.size() < 3;) {
      if (std::ranges::count(status->replica_servers(), id) == 0) victims.push_back(id);
    }
  }

  // Reads all files at once, and returns the names of those that fail.
  std::set<std::string> find_unreadable_files() {
    TestClient client(cluster);
    const TimePoint start_time = cluster.get_now();
    std::set<std::string> paths;
    for (size_t index = 0; index < cluster.get_file_count(); ++index) {
      client.spawn([&, index](FileSystem& files) -> Task<> {
        const Status status = co_await cluster.verify_file(files, index);
        if (status.is_ok()) co_return;
        EXPECT_EQ(status.get_code(), ErrorCode::kIoError) << status.to_string();
        paths.insert(fmt::format("/{}", index));
      });
    }
    cluster.get_simulator().run_until([&] { return client.is_idle(); }, 10min);
    EXPECT_LT(cluster.get_now() - start_time, 30s);
    return paths;
  }

  void expect_errors_on_affected_files_only() {
    const std::set<std::string> unreadable_paths = find_unreadable_files();
    EXPECT_FALSE(unreadable_paths.empty());
    EXPECT_LT(unreadable_paths.size(), cluster.get_file_count());
    std::set<std::string> affected_paths;
    for (const AffectedFile& file : cluster.check_pieces().affected_files) {
      if (file.unavailable_stripe_count > 0) affected_paths.insert(file.path);
    }
    EXPECT_EQ(unreadable_paths, affected_paths);
  }

  ClusterWithFiles cluster{make_options(16, "10s")};
  std::vector<ServerId> victims;
};

TEST_F(ThreeLossesTest, OnlyAffectedFilesFailAndWritesContinue) {
  for (const ServerId id : victims) {
    cluster.set_isolated(id, true);
    cluster.wipe_server(id);
  }
  expect_errors_on_affected_files_only();
  cluster.write_files(4, kMiB);
  for (const ServerId id : victims) {
    cluster.set_isolated(id, false);
    cluster.start_server(id);
  }
  cluster.run_for(30s);
  expect_errors_on_affected_files_only();
}

TEST_F(ThreeLossesTest, FilesRecoverIfTheThirdServerWasOnlyAway) {
  for (const ServerId id : victims) cluster.crash_server(id);
  expect_errors_on_affected_files_only();
  cluster.run_for(1min);
  cluster.start_server(victims.back());
  ASSERT_TRUE(cluster.wait_for_server_state(victims.back(), proto::UP));
  EXPECT_TRUE(find_unreadable_files().empty());
  cluster.expect_full_redundancy();
}

// The stream first waits for its read-ahead. On a mount, the first error only shortens a call, so the reader sees the
// second.
TEST_F(ThreeLossesTest, ASequentialReaderGetsItsErrorWithinThirtySeconds) {
  constexpr uint64_t kRequestSize = 16 * kKiB;
  constexpr uint64_t kFileSize = 8 * kMiB;
  cluster.write_files(1, kFileSize);
  for (const ServerId id : victims) cluster.get_server(id).process->pause();
  TestClient client(cluster);
  const FileHandle handle = client.open(client.lookup("40")->inode_id(), kReadOnly);
  const TimePoint start_time = cluster.get_now();
  for (uint64_t offset = 0, error_count = 0; error_count < 2;) {
    ASSERT_LT(offset, kFileSize);
    const auto data = client.run([&](FileSystem& files) { return files.read(handle, offset, kRequestSize); });
    error_count += data.is_ok() ? 0 : 1;
    offset += data.is_ok() ? kRequestSize : 0;
  }
  EXPECT_LT(cluster.get_now() - start_time, 30s);
}

TEST(SmallestClusterTest, AWipedServerGetsItsReplicasBack) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  cluster.write_files(4, 64 * kKiB);
  for (const ServerId id : {0, 2, 4}) {
    cluster.wipe_server(id);
    cluster.start_server(id);
    cluster.expect_full_redundancy();
  }
}

TEST(SmallestClusterTest, ADamagedDriveIsReformattedIfNoOtherCanTakeItsSlots) {
  SimulatedClusterOptions options = make_options(7, "0s");
  options.settings["layout.data_pieces"] = "3";
  ClusterWithFiles cluster(options);
  cluster.write_files(4, kMiB);
  for (const ServerId id : {5, 6}) {
    cluster.wipe_server(id);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  cluster.get_server(4).drives[0]->restore(SimulatedDrive(options.drive_size));
  cluster.run_for(5s);
  cluster.expect_full_redundancy();
}

TEST(PartialPartitionTest, AClientThatCannotReachTheLeadersKeepsItsSession) {
  ClusterWithFiles cluster(make_options(12, "60s"));
  TestClient client(cluster);
  TestClient other(cluster);
  const CreatedFile file = client.create("file");
  for (const RaftGroupId raft_group : {kManagerRaftGroup, get_raft_group_of_shard(0)}) {
    const std::string& leader_host = cluster.get_server(cluster.find_leader(raft_group)).host;
    cluster.get_simulator().set_link_blocked(leader_host, client.get_client().host, true);
  }
  const FileHandle reader = other.open(file.attributes.inode_id(), kReadOnly);
  for (int round = 0; round < 5; ++round) {
    const TimePoint start_time = cluster.get_now();
    const std::string data = make_test_string(kMiB, round);
    ASSERT_TRUE(client.write(file.handle, 0, data).is_ok());
    EXPECT_TRUE(other.read(reader, 0, kMiB) == data);
    EXPECT_LT(cluster.get_now() - start_time, 5s);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(client.close(file.handle).is_ok());
}

TEST(PartialPartitionTest, ARelayLendsNeitherItsRoleNorItsReach) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  SimulatedClient& client = cluster.add_rpc_client(Role::kClient);
  const auto call = [&]<typename Method>(Method /*method*/, Address destination) {
    const Route route{std::move(destination), cluster.get_server(0).record.address()};
    return cluster.run(client, [&] { return call_on_route<Method>(*client.endpoint, route, {}, 1s); }).get_code();
  };
  const proto::ServerRecord& server = cluster.get_server(1).record;
  EXPECT_EQ(call(proto::DescribeServer(), server.address()), ErrorCode::kOk);
  EXPECT_EQ(call(proto::DeleteReplica(), server.address()), ErrorCode::kPermissionDenied);
  EXPECT_EQ(call(proto::ForwardCall(), server.address()), ErrorCode::kInvalidArgument);
  EXPECT_EQ(call(proto::DescribeServer(), server.data_address()), ErrorCode::kUnavailable);
}

TEST(PartialPartitionTest, APowerCutEndsWithALeaderAlthoughTwoReplicasCannotHearAThird) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedClusterOptions options = make_options(5, "60s");
    options.seed = seed;
    ClusterWithFiles cluster(options);
    cluster.write_files(1, kKiB);
    for (const ServerId id : {0, 1}) {
      cluster.get_simulator().set_link_blocked(cluster.get_server(id).host, cluster.get_server(4).host, true);
      cluster.get_simulator().set_link_blocked(cluster.get_server(4).host, cluster.get_server(id).host, true);
    }
    for (ServerId id = 0; id < 5; ++id) cluster.crash_server(id);
    for (ServerId id = 0; id < 5; ++id) cluster.start_server(id);
    const TimePoint start_time = cluster.get_now();
    cluster.find_leader(kManagerRaftGroup);
    cluster.find_leader(get_raft_group_of_shard(0));
    EXPECT_LT(cluster.get_now() - start_time, 3s) << "seed " << seed;
  }
}

TEST(PartialPartitionTest, DeletionsReachAServerThatTheShardCouldNotReachForAWhile) {
  ClusterWithFiles cluster(make_options(12, "60s"));
  cluster.write_files(1, 4 * kMiB);
  cluster.run_for(1min);
  const ServerId shard_leader = cluster.find_leader(get_raft_group_of_shard(0));
  const ServerId manager_leader = cluster.find_leader(kManagerRaftGroup);
  ServerId victim = 0;
  while (victim == shard_leader || victim == manager_leader) ++victim;
  cluster.get_simulator().set_link_blocked(cluster.get_server(shard_leader).host, cluster.get_server(victim).host,
                                           true);
  ASSERT_TRUE(TestClient(cluster).remove("0").is_ok());
  cluster.run_for(8s);
  cluster.get_simulator().reset_connections(cluster.get_server(victim).host);
  cluster.get_simulator().unblock_all_links();
  EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.used_raw_bytes() == 0; }, 5s));
}

TEST(SlowDriveTest, WritesAvoidItAlthoughEveryWritableGroupHasIt) {
  ClusterWithFiles cluster(make_options(12, "60s"));
  cluster.crash_server(11);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::DOWN));
  for (const ServerId id : {9, 10}) cluster.get_server(id).drives[0]->set_extra_delay(4s);
  const TimePoint start_time = cluster.get_now();
  cluster.write_files(3, kMiB);
  EXPECT_LT(cluster.get_now() - start_time, 6s);
  cluster.expect_readable_files();
}

TEST(SplitCallTest, AReadThatIsCutInTheLastBlockDoesNotSeeTheFileGrow) {
  ClusterWithFiles cluster(make_options(5, "60s"));
  TestClient client(cluster);
  for (const size_t cut_offset : {kBlockSize + 100, kBlockSize + 200}) {
    const FileHandle handle = client.create(std::to_string(cut_offset)).handle;
    const std::string old_data(kBlockSize + 200, 'a');
    ASSERT_TRUE(client.write(handle, 0, old_data).is_ok());
    std::string data = client.read(handle, 0, cut_offset, {1, /*may_continue=*/true});
    client.spawn([&](FileSystem& files) -> Task<> {
      EXPECT_TRUE((co_await files.write(handle, 0, Buffer::copy_from(std::string(2 * kBlockSize, 'b')))).is_ok());
    });
    cluster.run_for(1ms);
    data += client.read(handle, cut_offset, kBlockSize, {1, /*may_continue=*/false});
    EXPECT_TRUE(data == old_data);
    cluster.run_for(1s);
    EXPECT_EQ(client.read(handle, kBlockSize + 200, 1), "b");
  }
}

TEST(SplitCallTest, ASynchronousWriteShowsNoHalfBlock) {
  ClusterWithFiles cluster(make_options(12, "60s"));
  cluster.get_simulator().set_network_delay(5ms, 10ms);
  TestClient writer(cluster);
  TestClient reader(cluster);
  const CreatedFile file = writer.create("file", {.is_writable = true, .is_synchronous = true});
  const FileHandle handle = reader.open(file.attributes.inode_id(), kReadOnly);
  const std::string data = make_test_string(2 * kBlockSize, 1);
  const size_t cut_offset = kBlockSize + 100;
  std::optional<size_t> read_length;
  ASSERT_TRUE(writer.write(file.handle, 0, data.substr(0, kBlockSize)).is_ok());
  reader.spawn(
      [&](FileSystem& files) -> Task<> { read_length = get_total_size(*co_await files.read(handle, 0, kMiB)); });
  ASSERT_TRUE(writer.write(file.handle, 0, data.substr(0, cut_offset), {1, /*may_continue=*/true}).is_ok());
  ASSERT_TRUE(writer.write(file.handle, cut_offset, data.substr(cut_offset), {1, /*may_continue=*/false}).is_ok());
  cluster.run_for(1s);
  EXPECT_EQ(read_length, data.size());
}

}  // namespace
}  // namespace dcfs
