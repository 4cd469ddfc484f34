// The files of other shards, while one shard has no quorum.
#include <gtest/gtest-spi.h>

#include <map>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

// The parameter tells whether the client still has stripe ids of the shard when that is lost.
class LostShardTest : public testing::TestWithParam<bool> {
 protected:
  // Returns three replicas' servers of shard 1 whose loss leaves the other groups their quorums.
  std::vector<ServerId> choose_servers() {
    const auto& groups = cluster_.get_administrator().cluster->get_map().get_raft_groups();
    std::map<ServerId, int> replica_counts;
    for (const auto& [id, group] : groups.get_records()) {
      for (const auto& member : group.members()) ++replica_counts[member.server_id()];
    }
    std::vector<ServerId> ids;
    for (const auto& member : groups.find(get_raft_group_of_shard(1))->members()) ids.push_back(member.server_id());
    std::ranges::sort(ids, {}, [&](ServerId id) { return std::pair(replica_counts[id], id); });
    ids.resize(3);
    return ids;
  }

  CreatedFile create_file_on(ShardId shard) {
    while (true) {
      const InodeId directory = client_.make_directory(std::to_string(++name_count_));
      if (get_owner_shard(directory) == shard) return client_.create("file", kWritable, directory);
    }
  }

  Status write_parts(FileHandle handle, uint64_t part_count) {
    for (uint64_t index = 0; index < part_count; ++index)
      DCFS_RETURN_IF_ERROR(client_.write(handle, index * kMiB, part_));
    return client_.sync(handle);
  }

  // Crashes shard 1, and starts more writes to it than fit the memory.
  bool are_requests_read_after_loss() {
    for (const ServerId id : choose_servers()) cluster_.crash_server(id);
    for (uint64_t index = 0; index < 100; ++index) {
      client_.spawn([this, index](FileSystem& files) -> Task<> {
        std::ignore = co_await files.write(lost_.handle, index * kMiB, Buffer::copy_from(part_));
      });
    }
    client_.spawn([this](FileSystem& files) -> Task<> {
      co_await sleep_for(1s);
      co_await files.wait_for_write_admission();
      is_reading_requests_ = true;
    });
    cluster_.get_simulator().run_for(10s);
    return is_reading_requests_;
  }

  bool is_reading_requests_ = false;
  SimulatedCluster cluster_{{.server_count = 16, .settings = {{"metadata.shards", "2"}}}};
  TestClient client_{cluster_, {.memory_limit = 128 * kMiB}};
  int name_count_ = 0;
  const CreatedFile lost_ = create_file_on(1);
  const CreatedFile healthy_ = create_file_on(0);
  const std::string part_ = make_test_string(kMiB, 1);
};

INSTANTIATE_TEST_SUITE_P(StripeIds, LostShardTest, testing::Bool());

TEST_P(LostShardTest, ItsBufferedWritesBlockNoOtherFileAndAreKept) {
  ASSERT_EQ(get_owner_shard(lost_.attributes.inode_id()), 1);
  ASSERT_EQ(get_owner_shard(healthy_.attributes.inode_id()), 0);
  ASSERT_TRUE(write_parts(GetParam() ? lost_.handle : healthy_.handle, 1).is_ok());
  const std::vector<ServerId> server_ids = choose_servers();
  for (const ServerId id : server_ids) cluster_.crash_server(id);
  ASSERT_EQ(write_parts(lost_.handle, 128).get_code(), ErrorCode::kIoError);

  const TimePoint start_time = cluster_.get_simulator().get_time();
  EXPECT_EQ(write_parts(healthy_.handle, 64).get_message(), "");
  EXPECT_LT(cluster_.get_simulator().get_time() - start_time, 5s);

  for (const ServerId id : server_ids) cluster_.start_server(id);
  EXPECT_EQ(client_.sync(lost_.handle).get_message(), "");
  TestClient reader(cluster_);
  EXPECT_TRUE(reader.read(reader.open(lost_.attributes.inode_id(), kReadOnly), 16 * kMiB, kMiB) == part_);
}

TEST_P(LostShardTest, ItsBufferedWritesDoNotBlockAnAppendAboveTheMemoryLimit) {
  const FileHandle handle = client_.open(healthy_.attributes.inode_id(), kAppending);
  ASSERT_TRUE(write_parts(GetParam() ? lost_.handle : healthy_.handle, 1).is_ok());
  for (const ServerId id : choose_servers()) cluster_.crash_server(id);
  ASSERT_TRUE(client_.write(lost_.handle, 0, "kept").is_ok());
  EXPECT_EQ(client_.write(handle, 0, std::string(64 * kMiB, 'x')).get_status().get_message(), "");
  EXPECT_EQ(client_.get_attributes(healthy_.attributes.inode_id()).size(), (GetParam() ? 64 : 65) * kMiB);
}

TEST_P(LostShardTest, WritesThatHaveAllMemoryOrWaitForItBlockNoOtherFile) {
  ASSERT_TRUE(write_parts(GetParam() ? lost_.handle : healthy_.handle, 1).is_ok());
  const std::vector<ServerId> server_ids = choose_servers();
  for (const ServerId id : server_ids) cluster_.crash_server(id);
  constexpr uint64_t kWriterCount = 70;
  for (uint64_t index = 0; index < kWriterCount; ++index) {
    client_.spawn([this, index](FileSystem& files) -> Task<> {
      const auto result = co_await files.write(lost_.handle, index * kMiB, Buffer::copy_from(part_));
      EXPECT_EQ(result.get_status().get_message(), "");
    });
  }
  cluster_.get_simulator().run_for(1s);

  const TimePoint start_time = cluster_.get_simulator().get_time();
  EXPECT_EQ(write_parts(healthy_.handle, 16).get_message(), "");
  EXPECT_LT(cluster_.get_simulator().get_time() - start_time, 5s);
  EXPECT_FALSE(client_.is_idle());

  for (const ServerId id : server_ids) cluster_.start_server(id);
  ASSERT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 1min));
  EXPECT_EQ(client_.sync(lost_.handle).get_message(), "");
  TestClient reader(cluster_);
  EXPECT_EQ(reader.get_attributes(lost_.attributes.inode_id()).size(), kWriterCount * kMiB);
}

// A mount reads its next request only after wait_for_write_admission().
TEST_P(LostShardTest, WritesThatWaitForMemoryDoNotStopTheRequestsOfAMount) {
  ASSERT_TRUE(write_parts(GetParam() ? lost_.handle : healthy_.handle, 1).is_ok());
  EXPECT_TRUE(are_requests_read_after_loss());
  EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return client_.is_idle(); }, 25s));
}

// A known issue: without a valid session, the mount takes the loss for a whole outage.
TEST_P(LostShardTest, WritesThatWaitForMemoryDoNotStopTheRequestsForAShardWithoutASession) {
  ASSERT_TRUE(write_parts(GetParam() ? lost_.handle : healthy_.handle, 1).is_ok());
  ASSERT_TRUE(client_.close(healthy_.handle).is_ok());
  cluster_.get_simulator().run_for(2min);
  const bool is_reading_requests = are_requests_read_after_loss();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reading_requests), "is_reading_requests");
}

}  // namespace
}  // namespace dcfs
