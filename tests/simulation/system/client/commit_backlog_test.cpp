#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

// All stripes are stored at once, and their commits then take over half a minute.
TEST(CommitBacklogTest, AHolderThatKeepsCommittingKeepsItsRecalledLease) {
  constexpr uint64_t kWriteCount = 100'000;
  SimulatedCluster cluster({.server_count = 5, .settings = {{"metadata.shards", "1"}}});
  TestClient holder(cluster);
  TestClient other(cluster);
  const CreatedFile file = holder.create("file");
  const FileHandle other_handle = other.open(file.attributes.inode_id(), kWritable);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.get_server(id).engine.set_extra_delay(600ms);
  holder.run([&](FileSystem& files) -> Task<> {
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      EXPECT_TRUE((co_await files.write(file.handle, 2 * index, Buffer::copy_from("x"))).is_ok());
    }
  });
  const TimePoint start_time = cluster.get_simulator().get_time();
  EXPECT_TRUE(other.write(other_handle, 1, "y").is_ok());
  EXPECT_GT(cluster.get_simulator().get_time() - start_time, 24s);
  EXPECT_TRUE(holder.close(file.handle).is_ok());
  EXPECT_EQ(other.read(other_handle, 2 * kWriteCount - 2, 10), "x");
}

}  // namespace
}  // namespace dcfs
