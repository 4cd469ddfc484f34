// The modification and change times of files with buffered writes.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class FileTimeTest : public testing::Test {
 protected:
  std::pair<int64_t, int64_t> get_times(TestClient& client) const {
    const proto::Attributes attributes = client.get_attributes(inode_);
    return {attributes.modification_time_ns(), attributes.change_time_ns()};
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient first_{cluster_};
  TestClient second_{cluster_};
  const CreatedFile file_ = first_.create("file");
  const InodeId inode_ = file_.attributes.inode_id();
};

TEST_F(FileTimeTest, ACommitChangesNoTime) {
  ASSERT_TRUE(first_.write(file_.handle, 0, make_test_string(300 * kKiB, 1)).is_ok());
  const auto times = get_times(first_);
  simulator_.run_for(3s);
  EXPECT_EQ(get_times(first_), times);
  EXPECT_EQ(get_times(second_), times);
}

TEST_F(FileTimeTest, ACommitKeepsTheChangeTimeOfALaterLink) {
  ASSERT_TRUE(first_.write(file_.handle, 0, "data").is_ok());
  const auto write_times = get_times(first_);
  ASSERT_TRUE(first_.run([&](FileSystem& files) { return files.link(inode_, kRootInode, "link"); }).is_ok());
  const auto times = get_times(first_);
  EXPECT_EQ(times.first, write_times.first);
  EXPECT_GT(times.second, write_times.second);
  simulator_.run_for(3s);
  EXPECT_EQ(get_times(second_), times);
}

TEST_F(FileTimeTest, ALateCommitKeepsTheTimeOfAnotherClientsLaterWrite) {
  const FileHandle handle = second_.open(inode_, kWritable);
  ASSERT_TRUE(second_.write(handle, kMiB, "lease").is_ok());
  ASSERT_TRUE(second_.sync(handle).is_ok());
  const int64_t earlier_time_ns = get_times(first_).first;
  ASSERT_TRUE(first_.write(file_.handle, 0, "earlier").is_ok());
  simulator_.run_for(100ms);
  ASSERT_TRUE(second_.write(handle, kMiB, "later").is_ok());
  ASSERT_TRUE(second_.close(handle).is_ok());
  const auto times = get_times(first_);
  EXPECT_GE(times.first, earlier_time_ns + 100ms / 1ns);
  simulator_.run_for(3s);
  EXPECT_EQ(get_times(second_), times);
}

TEST_F(FileTimeTest, AWriteReplacesAModificationTimeInTheFuture) {
  proto::SetAttributes::Request request;
  request.set_inode_id(inode_);
  request.set_modification_time_ns(file_.attributes.modification_time_ns() + 24h / 1ns);
  ASSERT_TRUE(first_.run([&](FileSystem& files) { return files.set_attributes(request); }).is_ok());
  ASSERT_TRUE(first_.write(file_.handle, 0, "data").is_ok());
  EXPECT_LT(get_times(second_).first, request.modification_time_ns());
}

}  // namespace
}  // namespace dcfs
