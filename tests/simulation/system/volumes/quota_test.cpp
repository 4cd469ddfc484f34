#include "fuse/operations/allocation_check.h"
#include "simulation/system/support/volume_fixture.h"

namespace dcfs {
namespace {

class QuotaTest : public testing::Test, public VolumeFixture {};

TEST_F(QuotaTest, WritersOnAllShardsStopSoonAndLoseNoAcceptedWrite) {
  static constexpr uint64_t kWriterCount = 16;
  static constexpr uint64_t kWriteLength = 3000;
  static constexpr Duration kWriteInterval = 50ms;
  const VolumeId volume = add_volume("team", make_limits(2 * kMiB));
  int64_t accepted_bytes = 0;
  std::vector<TestClient> clients;
  for (uint64_t index = 0; index < kWriterCount; ++index) {
    const InodeId parent = make_directory(fmt::format("/team/{}", index));
    const FileHandle handle = clients.emplace_back(cluster).create("file", kWritable, parent).handle;
    clients.back().spawn([&accepted_bytes, handle](FileSystem& files) -> Task<> {
      Result<uint64_t> result = 0;
      for (uint64_t offset = 0; result.is_ok(); offset += kWriteLength) {
        co_await sleep_for(kWriteInterval);
        result = co_await files.write(handle, offset, make_test_data(kWriteLength, offset));
        if (result.is_ok()) accepted_bytes += kWriteLength;
      }
      EXPECT_EQ(result.get_status().to_errno(), EDQUOT);
      EXPECT_EQ((co_await files.close(handle)).get_message(), "");
    });
  }
  ASSERT_TRUE(
      cluster.get_simulator().run_until([&] { return std::ranges::all_of(clients, &TestClient::is_idle); }, 20s));
  EXPECT_GE(accepted_bytes, 2 * kMiB);
  EXPECT_LE(accepted_bytes, 2 * kMiB + 3s / kWriteInterval * kWriterCount * kWriteLength);
  EXPECT_EQ(get_usage(volume), UsagePair(accepted_bytes, 1 + 2 * kWriterCount));
  write_file("/outside", kMiB);
}

TEST_F(QuotaTest, AFullVolumePermitsEverythingButGrowth) {
  const VolumeId volume = add_volume("team", make_limits(kMiB));
  const InodeId sparse = write_file("/team/sparse", kBlockSize);
  ASSERT_TRUE(set_size(sparse, kMiB).is_ok());
  const InodeId large = write_file("/team/large", kMiB);
  run_for(1s);
  const FileHandle handle = writer.open(sparse, kWritable);
  EXPECT_TRUE(writer.write(handle, 10, "overwrite").is_ok());
  EXPECT_EQ(writer.write(handle, kBlockSize, "hole").get_code(), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(writer.write(handle, kMiB, "end").get_code(), ErrorCode::kQuotaExceeded);
  EXPECT_TRUE(writer.sync(handle).is_ok());
  EXPECT_EQ(set_size(sparse, 2 * kMiB).get_code(), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(create_inode(volume, "new").get_code(), ErrorCode::kQuotaExceeded);
  EXPECT_TRUE(rename_entry(volume, "large", volume, "renamed").is_ok());
  EXPECT_TRUE(set_size(large, kMiB - 1).is_ok());

  ASSERT_TRUE(writer.remove("renamed", volume).is_ok());
  EXPECT_TRUE(writer.write(handle, kBlockSize, "hole").is_ok());
  EXPECT_TRUE(writer.close(handle).is_ok());
}

TEST_F(QuotaTest, AnOpenUnlinkedFileCounts) {
  const VolumeId volume = add_volume("team", make_limits(kMiB));
  const FileHandle handle = writer.open(write_file("/team/file", kMiB), kReadOnly);
  remove_file("/team/file");
  EXPECT_EQ(get_usage(volume), UsagePair(0, 1));
  const FileHandle new_handle = writer.create("new", kWritable, volume).handle;
  EXPECT_EQ(writer.write(new_handle, 0, "data").get_code(), ErrorCode::kQuotaExceeded);
  ASSERT_TRUE(writer.close(handle).is_ok());
  write_file("/team/next", 100);
}

TEST_F(QuotaTest, TheInodeLimitAppliesAtOnceAfterAChangeAndARestart) {
  const VolumeId volume = add_volume("team", make_limits(0, 10));
  const InodeId parent = resolve_path(make_directory_on("/team", 1));
  run_for(1s);
  for (int index = 0; index < 20; ++index) std::ignore = create_inode(parent, std::to_string(index));
  EXPECT_EQ(get_usage(volume), UsagePair(0, 10));

  const std::vector<ServerId> servers = list_running_servers();
  crash_servers(servers);
  start_servers(servers);
  EXPECT_EQ(create_inode(parent, "new").get_code(), ErrorCode::kQuotaExceeded);
  ASSERT_TRUE(administer(change_volume, "team", make_limits(0, 0)).is_ok());
  EXPECT_TRUE(create_inode(parent, "new").is_ok());
}

TEST_F(QuotaTest, AnAllocationCountsOnlyTheDataInItsRange) {
  const VolumeId volume = add_volume("team", make_limits(kMiB));
  const CreatedFile file = writer.create("file", kWritable, volume);
  const auto allocate = [&](uint64_t offset, uint64_t length) {
    const InodeId inode = file.attributes.inode_id();
    return writer.run([&](FileSystem& files) { return fuse::check_allocation(files, inode, offset, length); });
  };
  ASSERT_TRUE(writer.write(file.handle, 2 * kMiB, make_test_string(768 * kKiB, 1)).is_ok());
  EXPECT_TRUE(allocate(kMiB + 768 * kKiB, kMiB).is_ok());
  ASSERT_TRUE(writer.sync(file.handle).is_ok());
  EXPECT_TRUE(allocate(kMiB + 768 * kKiB, kMiB).is_ok());
  EXPECT_TRUE(allocate(0, 256 * kKiB).is_ok());
  EXPECT_EQ(allocate(0, 512 * kKiB).get_code(), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(allocate(kMiB + 512 * kKiB, kMiB).get_code(), ErrorCode::kQuotaExceeded);
}

// The rounds end at different times between two periodic polls.
TEST_F(QuotaTest, ADeletionHelpsAlthoughItsShardsLeaderFails) {
  for (int round = 0; round < 8; ++round) {
    const ShardId shard = round % 2;
    const std::string path = fmt::format("/team-{}", round);
    add_volume(path.substr(1), make_limits(kMiB));
    const std::string full_directory = make_directory_on(path, shard);
    const InodeId parent = resolve_path(make_directory_on(path, 2));
    write_file(full_directory + "/file", kMiB);
    run_for(2s);
    ASSERT_EQ(create_inode(parent, "new").get_code(), ErrorCode::kQuotaExceeded);
    run_for(round * 70ms);
    SimulatedProcess& leader = *cluster.get_server(cluster.find_leader(get_raft_group_of_shard(shard))).process;
    remove_file(full_directory + "/file");
    leader.pause();
    const auto result =
        writer.run([&](FileSystem& files) { return dcfs::write_file(files, parent, "new", make_test_data(100, 1)); });
    EXPECT_EQ(result.get_status().get_message(), "") << round;
    leader.resume();
    run_for(10s);
  }
}

TEST_F(QuotaTest, ARemovalOnAnotherShardHelpsAtOnce) {
  const VolumeId volume = add_volume("team", make_limits(0, 2));
  for (const ServerId id : list_running_servers()) {
    cluster.set_limits(cluster.get_server(id), {.store_syncs_per_second = 50});
  }
  for (int count = 0; count < 12; ++count) {
    ASSERT_EQ(create_inode(volume, "directory", {.mode = S_IFDIR | 0755}).get_status().get_message(), "") << count;
    run_for(1200ms);
    ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.remove(volume, "directory", true); }).is_ok());
  }
}

class QuotaOutageTest : public testing::Test, public VolumeFixture {
 protected:
  QuotaOutageTest() : VolumeFixture(make_deployment_options(/*seed=*/1, /*server_count=*/18)) {}
};

TEST_F(QuotaOutageTest, AnAllocationOnAnotherShardDoesNotNeedTheRootsShard) {
  add_volume("team", make_limits(kMiB));
  const InodeId parent = resolve_path(make_directory_on("/team", 1));
  const CreatedFile file = writer.create("file", kWritable, parent);
  ASSERT_TRUE(writer.write(file.handle, 0, make_test_string(512 * kKiB, 1)).is_ok());
  ASSERT_TRUE(writer.sync(file.handle).is_ok());
  std::vector<ServerId> servers = list_voters(get_raft_group_of_shard(kRootShard));
  for (const RaftGroupId raft_group : {kManagerRaftGroup, get_raft_group_of_shard(1)}) {
    for (const ServerId server : list_voters(raft_group)) std::erase(servers, server);
  }
  ASSERT_GE(servers.size(), 3);
  crash_servers(servers);
  const auto allocate = [&](uint64_t length) {
    const InodeId inode = file.attributes.inode_id();
    return writer.run([&](FileSystem& files) { return fuse::check_allocation(files, inode, 0, length); });
  };
  EXPECT_EQ(allocate(kMiB).get_message(), "");
  EXPECT_EQ(allocate(2 * kMiB).get_code(), ErrorCode::kQuotaExceeded);
}

TEST_F(QuotaOutageTest, ATransactionInDoubtDoesNotFreezeTheSharesOfItsShard) {
  const VolumeId volume = add_volume("team", make_limits(0, 1000));
  const InodeId parent = resolve_path(make_directory_on("/team", 1));
  const InodeId file = create_inode(parent, "file")->inode_id();
  const InodeId lost_parent = resolve_path(make_directory_on("/team", 2));
  ASSERT_TRUE(administer(change_volume, "team", make_limits(0, 1)).is_ok());
  std::vector<ServerId> followers = list_voters(get_raft_group_of_shard(2));
  for (const RaftGroupId raft_group : {kManagerRaftGroup, RaftGroupId{1}, RaftGroupId{2}, RaftGroupId{3}})
    std::erase(followers, cluster.find_leader(raft_group));
  ASSERT_GE(followers.size(), 3);
  TestClient client(cluster);
  ASSERT_TRUE(client.run([&](FileSystem& files) { return files.link(file, lost_parent, "first"); }).is_ok());
  for (size_t index = 0; index < 3; ++index) cluster.crash_server(followers[index]);
  client.spawn([&](FileSystem& files) -> Task<> { std::ignore = co_await files.link(file, lost_parent, "second"); });
  for (int count = 0; count < 3; ++count) {
    client.spawn([&](FileSystem& files) -> Task<> {
      for (int call = 0; call < 10; ++call) std::ignore = co_await files.get_free_quota(volume);
    });
    run_for(700ms);
  }
  ASSERT_TRUE(administer(change_volume, "team", make_limits(0, 1000)).is_ok());
  EXPECT_EQ(create_inode(parent, "new").get_status().get_message(), "");
  cluster.get_simulator().run_until([&] { return client.is_idle(); }, 2min);
}

}  // namespace
}  // namespace dcfs
