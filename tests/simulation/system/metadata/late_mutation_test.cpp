// Requests and responses that arrive after their call has ended, or after later calls.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class LateMutationTest : public testing::Test {
 protected:
  Task<Status> truncate_file(FileSystem& files, uint64_t size = 0) const {
    proto::SetAttributes::Request request;
    request.set_inode_id(inode_);
    request.set_size(size);
    co_return (co_await files.set_attributes(request)).get_status();
  }

  void write_synced_data() {
    const FileHandle handle = other_.open(inode_, kWritable);
    ASSERT_TRUE(other_.write(handle, 0, "synced").is_ok());
    ASSERT_TRUE(other_.close(handle).is_ok());
  }

  void expect_synced_data_after_partition() {
    set_isolated(false);
    simulator_.run_for(30s);
    for (TestClient* client : {&caller_, &other_}) {
      ASSERT_TRUE(client->lookup("file").is_ok());
      EXPECT_EQ(client->read(client->open(inode_, kReadOnly), 0, 100), "synced");
    }
  }

  void set_isolated(bool is_isolated) { simulator_.set_host_isolated(caller_.get_client().host, is_isolated); }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient caller_{cluster_};
  TestClient other_{cluster_, FileSystemOptions()};
  const InodeId inode_ = other_.create("file", kReadOnly).attributes.inode_id();
};

TEST_F(LateMutationTest, AFailedTruncationDoesNotTakeEffectLater) {
  set_isolated(true);
  ASSERT_EQ(caller_.run([&](FileSystem& files) { return truncate_file(files); }).get_code(), ErrorCode::kIoError);
  write_synced_data();
  expect_synced_data_after_partition();
}

TEST_F(LateMutationTest, AFailedRemovalDoesNotTakeEffectAtALaterLeader) {
  set_isolated(true);
  ASSERT_EQ(caller_.remove("file").get_code(), ErrorCode::kIoError);
  cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(0)));
  write_synced_data();
  expect_synced_data_after_partition();
}

TEST_F(LateMutationTest, ACancelledRemovalDoesNotTakeEffectAfterAShortPartition) {
  set_isolated(true);
  caller_.run([](FileSystem& files) {
    return run_with_deadline(files.remove(kRootInode, "file", /*is_directory=*/false), get_time() + 1s);
  });
  simulator_.run_for(3s);
  write_synced_data();
  expect_synced_data_after_partition();
}

TEST_F(LateMutationTest, ACancelledTruncationThatWaitsAtTheShardDoesNotTakeEffect) {
  const FileHandle handle = other_.open(inode_, kWritable);
  cluster_.set_drives_reachable(other_.get_client(), false);
  ASSERT_TRUE(other_.write(handle, 0, "synced").is_ok());
  caller_.run([&](FileSystem& files) { return run_with_deadline(truncate_file(files), get_time() + 1s); });
  simulator_.run_for(10ms);
  cluster_.set_drives_reachable(other_.get_client(), true);
  ASSERT_TRUE(other_.close(handle).is_ok());
  expect_synced_data_after_partition();
}

TEST_F(LateMutationTest, ARemovalThatWaitsAtTheShardEndsWithItsConnection) {
  TestClient reader(cluster_);
  ASSERT_TRUE(reader.lookup("file").is_ok());
  ASSERT_TRUE(caller_.lookup("file").is_ok());
  reader.get_client().process->pause();
  simulator_.run_for(1500ms);
  caller_.spawn([](FileSystem& files) -> Task<> {
    std::ignore = co_await files.remove(kRootInode, "file", /*is_directory=*/false);
  });
  simulator_.run_for(200ms);
  ASSERT_FALSE(caller_.is_idle());
  cluster_.crash_client(caller_.get_client());
  simulator_.reset_connections(caller_.get_client().host);
  simulator_.run_for(30s);
  EXPECT_TRUE(other_.lookup("file").is_ok());
}

// The shard sees no connection close, and the reader's lease ends well before the request's deadline.
TEST_F(LateMutationTest, AChangeThatWaitsAtTheShardEndsWithAClientThatCrashesInAPartition) {
  TestClient reader(cluster_);
  ASSERT_TRUE(reader.lookup("file").is_ok());
  ASSERT_TRUE(caller_.lookup("file").is_ok());
  reader.get_client().process->pause();
  simulator_.run_for(1500ms);
  caller_.spawn([](FileSystem& files) -> Task<> {
    std::ignore = co_await files.remove(kRootInode, "file", /*is_directory=*/false);
  });
  caller_.spawn([&](FileSystem& files) -> Task<> { std::ignore = co_await truncate_file(files, 7); });
  simulator_.run_for(200ms);
  set_isolated(true);
  cluster_.crash_client(caller_.get_client());
  simulator_.run_for(30s);
  ASSERT_TRUE(other_.lookup("file").is_ok());
  EXPECT_EQ(other_.get_attributes(inode_).size(), 0);
}

// With some of these durations, the removal waits for the renewal that was in flight during the first partition.
TEST_F(LateMutationTest, OneLongRoundTripDoesNotExemptAChangeFromItsConfirmation) {
  for (Duration partition_duration = 2200ms; partition_duration < 3400ms; partition_duration += 100ms) {
    TestClient caller(cluster_);
    TestClient reader(cluster_);
    simulator_.run_for(2s);
    ASSERT_TRUE(reader.lookup("file").is_ok());
    ASSERT_TRUE(caller.lookup("file").is_ok());
    simulator_.run_for(2s);
    const std::string host = caller.get_client().host;
    simulator_.set_host_isolated(host, true);
    simulator_.run_for(partition_duration);
    reader.get_client().process->pause();
    caller.spawn([](FileSystem& files) -> Task<> {
      std::ignore = co_await files.remove(kRootInode, "file", /*is_directory=*/false);
    });
    simulator_.set_host_isolated(host, false);
    simulator_.run_for(1s);
    simulator_.set_host_isolated(host, true);
    cluster_.crash_client(caller.get_client());
    simulator_.run_for(10s);
    ASSERT_TRUE(other_.lookup("file").is_ok()) << format_duration(partition_duration);
  }
}

// The removal arrives late, so the leader asks at once. The first answer takes 1.2 s, and the second is prompt.
TEST_F(LateMutationTest, OneSlowAnswerDoesNotExemptALateChangeFromItsNextConfirmation) {
  TestClient reader(cluster_);
  simulator_.run_for(15s);
  ASSERT_TRUE(reader.lookup("file").is_ok());
  ASSERT_TRUE(caller_.lookup("file").is_ok());
  simulator_.run_for(2s);
  reader.get_client().process->pause();
  simulator_.set_network_delay(100ms, 100ms);
  caller_.spawn([](FileSystem& files) -> Task<> {
    std::ignore = co_await files.remove(kRootInode, "file", /*is_directory=*/false);
  });
  simulator_.run_for(100us);
  simulator_.set_network_delay(200us, 200us);
  caller_.get_client().process->pause();
  simulator_.run_for(1300ms);
  caller_.get_client().process->resume();
  simulator_.run_for(700ms);
  ASSERT_FALSE(caller_.is_idle());
  set_isolated(true);
  cluster_.crash_client(caller_.get_client());
  simulator_.run_for(30s);
  EXPECT_TRUE(other_.lookup("file").is_ok());
}

TEST_F(LateMutationTest, ARemovalThatWaitsAtTheShardEndsWithACallThatIsCancelledInAPartition) {
  TestClient reader(cluster_);
  ASSERT_TRUE(reader.lookup("file").is_ok());
  ASSERT_TRUE(caller_.lookup("file").is_ok());
  reader.get_client().process->pause();
  simulator_.run_for(1500ms);
  caller_.spawn([](FileSystem& files) -> Task<> {
    std::ignore =
        co_await run_with_deadline(files.remove(kRootInode, "file", /*is_directory=*/false), get_time() + 300ms);
  });
  simulator_.run_for(200ms);
  set_isolated(true);
  write_synced_data();
  simulator_.run_for(5s);
  expect_synced_data_after_partition();
}

TEST_F(LateMutationTest, ARemovalThatArrivesLongAfterItsClientHasStoppedDoesNotTakeEffect) {
  ASSERT_TRUE(caller_.lookup("file").is_ok());
  simulator_.set_network_delay(1s, 1s);
  caller_.spawn([](FileSystem& files) -> Task<> {
    std::ignore = co_await files.remove(kRootInode, "file", /*is_directory=*/false);
  });
  simulator_.run_for(100us);
  simulator_.set_network_delay(200us, 200us);
  caller_.get_client().process->pause();
  write_synced_data();
  simulator_.run_for(30s);
  EXPECT_TRUE(other_.lookup("file").is_ok());
}

TEST_F(LateMutationTest, ATruncationWaitsForASlowHolderWithoutADeadline) {
  simulator_.set_link_capacity(other_.get_client().host, {.bandwidth = 256 * kKiB, .queue_bytes = 64 * kKiB});
  ASSERT_TRUE(other_.write(other_.open(inode_, kWritable), 0, make_test_string(16 * kMiB, 1)).is_ok());
  const TimePoint start_time = simulator_.get_time();
  EXPECT_TRUE(caller_.run([&](FileSystem& files) { return truncate_file(files, 7); }).is_ok());
  EXPECT_GT(simulator_.get_time() - start_time, 40s);
  EXPECT_EQ(other_.get_attributes(inode_).size(), 7);
}

// The response to the creation is lost with the connection, and other requests overtake its repetition.
TEST_F(LateMutationTest, ADelayedCreationDoesNotAdoptAnOutdatedLease) {
  simulator_.set_network_delay(200us, 200us);
  size_t overtaken_count = 0;
  for (int index = 0; index < 120; ++index) {
    const std::string name = std::to_string(index);
    std::string expected;
    Result<CreatedFile> created = Status(ErrorCode::kTimeout, "create_file has not returned");
    caller_.spawn([&](FileSystem& files) -> Task<> {
      created = co_await files.create_file(kRootInode, name, {.mode = S_IFREG | 0644}, kAppending);
    });
    simulator_.run_for(index * 10us + 200us);
    simulator_.reset_connections(caller_.get_client().host);
    caller_.spawn([&](FileSystem& files) -> Task<> {
      const auto found = co_await files.lookup(kRootInode, name, RemoteWrites::kIgnored);
      if (!found.is_ok() || created.is_ok()) co_return;
      proto::SetAttributes::Request request;
      request.set_inode_id(found->inode_id());
      request.set_size(3);
      EXPECT_TRUE((co_await files.set_attributes(request)).is_ok());
      expected.assign(3, '\0');
      overtaken_count += !created.is_ok();
    });
    ASSERT_TRUE(simulator_.run_until([&] { return caller_.is_idle(); }, 10s));
    ASSERT_TRUE(caller_.write(created->handle, 0, "tail").is_ok());
    ASSERT_TRUE(caller_.close(created->handle).is_ok());
    EXPECT_EQ(caller_.read(caller_.open(created->attributes.inode_id(), kReadOnly), 0, 100), expected + "tail");
  }
  EXPECT_GT(overtaken_count, 0);
}

}  // namespace
}  // namespace dcfs
