// A hole over more extents than one log entry erases.
#include "simulation/system/test_client.h"

namespace dcfs {
namespace {

TEST(LargeHoleTest, NoClientKeepsTheAllocatedBytesFromBeforeTheErasure) {
  constexpr uint64_t kExtentCount = 4000;
  SimulatedCluster cluster(make_small_stripe_options(1));
  TestClient writer(cluster);
  TestClient other(cluster);
  const CreatedFile file = writer.create("file");
  const InodeId inode = file.attributes.inode_id();
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    ASSERT_TRUE(writer.write(file.handle, index * kBlockSize, "x").is_ok());
  }
  ASSERT_TRUE(writer.close(file.handle).is_ok());
  ASSERT_EQ(writer.get_attributes(inode).allocated_bytes(), kExtentCount);

  proto::SetAttributes::Request request;
  request.set_inode_id(inode);
  *request.mutable_punch_hole() = Range{kBlockSize, kExtentCount * kBlockSize}.to_proto();
  ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.set_attributes(request); }).is_ok());
  ASSERT_GT(other.get_attributes(inode).allocated_bytes(), 1);
  cluster.get_simulator().run_for(1s);
  EXPECT_EQ(writer.get_attributes(inode).allocated_bytes(), 1);
  EXPECT_EQ(other.get_attributes(inode).allocated_bytes(), 1);
}

}  // namespace
}  // namespace dcfs
