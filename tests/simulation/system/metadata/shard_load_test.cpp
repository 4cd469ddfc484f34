// How the shards share their load, and avoid work that follows the traffic.
#include <array>
#include <deque>

#include "simulation/system/support/space_fixture.h"

namespace dcfs {
namespace {

class ShardLoadTest : public testing::Test {
 protected:
  static constexpr size_t kShardCount = 3;
  using ShardCounts = std::array<int, kShardCount>;

  ShardLoadTest() { simulator_.run_for(1s); }  // Until every leader's map has all the shards.

  InodeId make_directory(InodeId parent, const std::string& name) {
    return client_.run([&](FileSystem& files) { return files.create_inode(parent, name, {.mode = S_IFDIR | 0755}); })
        ->inode_id();
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient client_{cluster_};
  TestClient other_client_{cluster_};
};

TEST_F(ShardLoadTest, DeepSiblingDirectoriesAreSpreadEvenly) {
  InodeId parent = kRootInode;
  for (const char* name : {"checkpoints", "llm", "step-1"}) parent = make_directory(parent, name);
  ShardCounts counts{};
  for (int part = 0; part < 31; ++part)
    ++counts.at(get_owner_shard(make_directory(parent, fmt::format("part-{}", part))));
  EXPECT_EQ(std::ranges::min(counts), 10);
}

TEST_F(ShardLoadTest, ManyOpenFilesOfOneDirectoryAreSpreadAndWorkLikeOthers) {
  std::vector<CreatedFile> files;
  ShardCounts counts{};
  for (int rank = 0; rank < 92; ++rank) {
    if (rank == 32) simulator_.run_for(1s);
    ++counts.at(get_owner_shard(files.emplace_back(client_.create(std::to_string(rank))).attributes.inode_id()));
    ASSERT_TRUE(client_.write(files.back().handle, 0, std::to_string(rank)).is_ok());
  }
  EXPECT_EQ(counts, (ShardCounts{52, 20, 20}));

  for (size_t rank = 0; rank < files.size(); ++rank) {
    const std::string name = std::to_string(rank);
    EXPECT_EQ(other_client_.lookup(name)->size(), name.size());
    ASSERT_TRUE(other_client_.remove(name).is_ok());
  }
  simulator_.run_for(10s);
  for (size_t rank = 0; rank < files.size(); ++rank) {
    EXPECT_EQ(client_.read(files[rank].handle, 0, 10), std::to_string(rank));
    ASSERT_TRUE(client_.close(files[rank].handle).is_ok());
  }
  simulator_.run_for(5s);
  const InodeId last_inode = files.back().attributes.inode_id();
  EXPECT_EQ(
      other_client_.run([&](FileSystem& file_system) { return file_system.get_attributes(last_inode); }).get_code(),
      ErrorCode::kStaleInode);
}

TEST_F(ShardLoadTest, AFileOnAnotherShardCanBeReadAndLockedAsSoonAsItIsCreated) {
  for (int rank = 0; rank < 80; ++rank) {
    if (rank == 32) simulator_.run_for(1s);
    const CreatedFile file = client_.create(std::to_string(rank));
    proto::SetLock::Request request;
    request.set_inode_id(file.attributes.inode_id());
    request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    request.mutable_lock()->set_is_flock(true);
    const Status status =
        rank % 2 == 0 ? client_.run([&](FileSystem& files) { return files.read(file.handle, 0, 10); }).get_status()
                      : client_.run([&](FileSystem& files) { return files.set_lock(request); }).get_status();
    EXPECT_TRUE(status.is_ok()) << rank << ": " << status.to_string();
  }
}

TEST_F(ShardLoadTest, FilesOfManyClientsAreSpreadFromTheStart) {
  std::deque<TestClient> clients;
  while (clients.size() < 38) clients.emplace_back(cluster_);
  ShardCounts counts{};
  for (TestClient& client : clients) {
    client.spawn([&](FileSystem& files) -> Task<> {
      ++counts.at(
          get_owner_shard(*co_await write_file(files, kRootInode, client.get_client().host, make_test_data(10, 1))));
    });
  }
  ASSERT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(clients, &TestClient::is_idle); }, 10s));
  EXPECT_EQ(counts, (ShardCounts{34, 2, 2}));
}

TEST_F(ShardLoadTest, SmallFilesStayWithTheirDirectory) {
  for (int index = 0; index < 100; ++index) {
    const CreatedFile file = client_.create(std::to_string(index));
    ASSERT_EQ(get_owner_shard(file.attributes.inode_id()), get_owner_shard(kRootInode));
    ASSERT_TRUE(client_.close(file.handle).is_ok());
    simulator_.run_for(10ms);
  }
}

TEST_F(ShardLoadTest, AnIdleSessionClosesAndReopensOnDemand) {
  ASSERT_EQ(client_.lookup("file").get_code(), ErrorCode::kNotFound);
  simulator_.run_for(62s);
  client_.get_client().process->pause();
  const TimePoint start_time = simulator_.get_time();
  other_client_.create("file");
  EXPECT_LT(simulator_.get_time() - start_time, 1s);  // An open session would have to expire first.
  client_.get_client().process->resume();
  EXPECT_TRUE(client_.lookup("file").is_ok());
}

TEST_F(ShardLoadTest, AStreamIsCommittedOnceASecondOrWhenSomeoneWaits) {
  const CreatedFile file = client_.create("stream");
  const std::string stripe(128 * kKiB, 'x');
  for (uint64_t index = 0; index < 50; ++index) {
    ASSERT_TRUE(client_.write(file.handle, index * stripe.size(), stripe).is_ok());
    simulator_.run_for(50ms);
  }
  const TimePoint start_time = simulator_.get_time();
  const proto::Attributes attributes = other_client_.get_attributes(file.attributes.inode_id());
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  EXPECT_EQ(attributes.size(), 50 * stripe.size());
  EXPECT_EQ(attributes.version() - file.attributes.version(), 4);
}

TEST(MissedDeletionTest, AServerThatWasPausedFreesTheSpace) {
  SpaceFixture space(make_small_stripe_options(1));
  space.create_file("kept", kMiB);
  const uint64_t expected_bytes = space.get_used_bytes();
  space.create_file("deleted", 4 * kMiB);
  space.run_for(3min);
  const ServerId leader_id = space.cluster.find_leader(get_raft_group_of_shard(0));
  SimulatedProcess& process = *space.cluster.get_server((leader_id + 1) % space.cluster.get_server_count()).process;
  process.pause();
  space.run_for(10s);
  space.remove_file("deleted");
  space.run_for(10s);
  process.resume();
  space.run_for(20s);
  EXPECT_EQ(space.get_used_bytes(), expected_bytes);
  space.expect_contents();
}

}  // namespace
}  // namespace dcfs
