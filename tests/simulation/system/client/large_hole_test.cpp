// A hole over more extents than one log entry erases.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

class LargeHoleTest : public testing::Test {
 protected:
  static constexpr uint64_t kExtentCount = 8000;
  static constexpr uint64_t kKeptExtentCount = 2500;

  LargeHoleTest() {
    for (uint64_t index = 0; index < kExtentCount; ++index) {
      EXPECT_TRUE(writer_.write(file_.handle, index * kBlockSize, "x").is_ok());
    }
    EXPECT_TRUE(writer_.close(file_.handle).is_ok());
    EXPECT_EQ(writer_.get_attributes(inode_).allocated_bytes(), kExtentCount);
  }

  uint64_t get_recorded_bytes() {
    return other_.run([&](FileSystem& files) { return files.get_attributes(inode_, RemoteWrites::kIgnored); })
        ->allocated_bytes();
  }

  void expect_exact_count_after(proto::SetAttributes::Request request) {
    request.set_inode_id(inode_);
    ASSERT_TRUE(writer_.run([&](FileSystem& files) { return files.set_attributes(request); }).is_ok());
    ASSERT_GT(get_recorded_bytes(), kKeptExtentCount);
    EXPECT_EQ(other_.lookup("file")->allocated_bytes(), kKeptExtentCount);
    EXPECT_EQ(writer_.get_attributes(inode_).allocated_bytes(), kKeptExtentCount);
    const FileHandle handle = writer_.open(inode_, kWritable);
    ASSERT_TRUE(writer_.write(handle, 1, "y").is_ok());
    EXPECT_EQ(other_.get_attributes(inode_).allocated_bytes(), kKeptExtentCount + 1);
    cluster_.get_simulator().run_for(1s);
    EXPECT_EQ(get_recorded_bytes(), kKeptExtentCount + 1);
    EXPECT_EQ(writer_.get_attributes(inode_).allocated_bytes(), kKeptExtentCount + 1);
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  TestClient writer_{cluster_};
  TestClient other_{cluster_};
  const CreatedFile file_ = writer_.create("file");
  const InodeId inode_ = file_.attributes.inode_id();
};

TEST_F(LargeHoleTest, TheAllocatedBytesFollowAHoleAtOnce) {
  proto::SetAttributes::Request request;
  *request.mutable_punch_hole() = Range{kBlockSize, (kExtentCount - kKeptExtentCount + 1) * kBlockSize}.to_proto();
  expect_exact_count_after(request);
}

TEST_F(LargeHoleTest, TheAllocatedBytesFollowATruncationAtOnce) {
  proto::SetAttributes::Request request;
  request.set_size(kKeptExtentCount * kBlockSize);
  expect_exact_count_after(request);
}

}  // namespace
}  // namespace dcfs
