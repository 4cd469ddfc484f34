// The round trips that small files take, and the coherence of what saves them.
#include <sys/stat.h>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

Task<> store_version(Task<Result<proto::Attributes>> creation, uint64_t& version) {
  version = (co_await creation)->version();
}

class SmallFilesTest : public testing::Test {
 protected:
  SmallFilesTest() {
    change_.set_inode_id(inode_);
    change_.set_permissions(0600);
    change_.set_modification_time_ns(7);
    EXPECT_TRUE(first_.write(file_.handle, 0, "data").is_ok());
  }

  Result<proto::Attributes> apply_change() {
    return first_.run([&](FileSystem& files) { return files.set_attributes(change_); });
  }
  proto::Attributes look_up_remotely(const std::string& name = "file") {
    return *second_.run([&](FileSystem& files) { return files.lookup(kRootInode, name); });
  }
  std::string read_remotely(InodeId inode) { return second_.read(second_.open(inode, {}), 0, kMiB); }
  template <typename Function>
  Duration measure_duration(Function function) {
    return second_.run([&](FileSystem& files) -> Task<Duration> {
      const TimePoint start_time = get_time();
      EXPECT_TRUE((co_await function(files)).is_ok());
      co_return get_time() - start_time;
    });
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  TestClient first_{cluster_};
  TestClient second_{cluster_};
  const CreatedFile file_ = first_.create("file");
  const InodeId inode_ = file_.attributes.inode_id();
  proto::SetAttributes::Request change_;
};

TEST_F(SmallFilesTest, AnAttributeChangeSharesTheCommitOfBufferedWrites) {
  EXPECT_EQ(apply_change()->version(), file_.attributes.version() + 1);
  EXPECT_EQ(look_up_remotely().mode(), S_IFREG | 0600);
  EXPECT_EQ(look_up_remotely().modification_time_ns(), 7);
  EXPECT_EQ(read_remotely(inode_), "data");
}

TEST_F(SmallFilesTest, AFailedPreconditionOfAnAttributeChangeKeepsTheWrites) {
  change_.mutable_preconditions()->add_ownerships()->set_inode_id(inode_);
  EXPECT_EQ(apply_change().get_code(), ErrorCode::kPreconditionFailed);
  EXPECT_TRUE(first_.sync(file_.handle).is_ok());
  EXPECT_EQ(look_up_remotely().mode(), file_.attributes.mode());
  EXPECT_EQ(read_remotely(inode_), "data");
}

TEST_F(SmallFilesTest, ALateCommitLeavesTheAttributeChangeToItsOwnRequest) {
  cluster_.get_simulator().set_network_delay(40ms, 40ms);
  EXPECT_EQ(apply_change()->version(), file_.attributes.version() + 2);
  EXPECT_EQ(look_up_remotely().modification_time_ns(), 7);
}

TEST_F(SmallFilesTest, AReaderOfSmallFilesGetsTheirExtentsWithItsLookups) {
  const CreatedFile other = first_.create("other");
  ASSERT_TRUE(first_.write(other.handle, 0, "old").is_ok());
  for (const FileHandle handle : {file_.handle, other.handle}) ASSERT_TRUE(first_.close(handle).is_ok());
  cluster_.get_simulator().run_for(100ms);
  EXPECT_EQ(read_remotely(inode_), "data");
  const InodeId inode = look_up_remotely("other").inode_id();
  EXPECT_EQ(measure_duration([&](FileSystem& files) { return files.list_extents(inode); }), 0s);
  ASSERT_TRUE(first_.write(first_.open(inode, kWritable), 0, "new").is_ok());
  EXPECT_EQ(read_remotely(inode), "new");
}

TEST_F(SmallFilesTest, AListingIsCachedUntilAnyClientChangesTheDirectory) {
  const auto list_root = [](FileSystem& files) { return files.read_directory(kRootInode, ""); };
  EXPECT_EQ(second_.run(list_root)->entries.size(), 1);
  EXPECT_EQ(measure_duration(list_root), 0s);
  second_.create("own");
  EXPECT_EQ(second_.run(list_root)->entries.size(), 2);
  first_.create("remote");
  EXPECT_EQ(second_.run(list_root)->entries.size(), 3);
}

TEST_F(SmallFilesTest, OccasionalCreatesInADirectoryLeaveMostOfItsLookupsCached) {
  ASSERT_TRUE(first_.close(file_.handle).is_ok());
  for (int round = 0; round < 10; ++round) {
    first_.create(std::to_string(round));
    int miss_count = 0;
    for (int index = 0; index < 100; ++index) {
      cluster_.get_simulator().run_for(5ms);
      miss_count += measure_duration([](FileSystem& files) { return files.lookup(kRootInode, "file"); }) > 0s;
    }
    EXPECT_LE(miss_count, 5);
  }
}

TEST_F(SmallFilesTest, ACompleteFileSurvivesAPauseAtAnyTimeOfItsCreation) {
  Simulator& simulator = cluster_.get_simulator();
  simulator.set_network_delay(1ms, 1ms);
  const std::string data(200'000, 'x');
  for (int index = 0; index < 10; ++index) {
    const std::string name = std::to_string(index);
    const auto create_file = [&](FileSystem& files) {
      return files.create_complete_file(kRootInode, name, {.mode = S_IFREG | 0644}, Buffer::copy_from(data));
    };
    uint64_t version = 0;
    first_.spawn([&](FileSystem& files) { return store_version(create_file(files), version); });
    simulator.run_for(index * 1ms + 500us);
    first_.get_client().process->pause();
    simulator.run_for(22s);  // The shard closes the range of stripe ids.
    first_.get_client().process->resume();
    simulator.run_for(3s);
    ASSERT_EQ(version, 1);
    EXPECT_EQ(first_.run(create_file).get_code(), ErrorCode::kAlreadyExists);
  }
  simulator.run_for(1min);  // The servers delete the unreferenced pieces.
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(read_remotely(look_up_remotely(std::to_string(index)).inode_id()), data);
}

}  // namespace
}  // namespace dcfs
