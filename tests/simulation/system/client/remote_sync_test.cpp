// An fsync covers the writes of all clients.
#include <gtest/gtest-spi.h>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

TEST(RemoteSyncTest, TheWritesOfAnotherClientSurviveItsCrashAfterASync) {
  SimulatedCluster cluster(make_small_stripe_options(1));
  TestClient coordinator(cluster);
  for (const OpenFlags flags : {kReadOnly, kWritable}) {
    TestClient worker(cluster);
    const CreatedFile file = coordinator.create(flags.is_writable ? "written" : "read", flags);
    if (flags.is_writable) {
      ASSERT_TRUE(coordinator.write(file.handle, 0, "header").is_ok());
    }
    ASSERT_TRUE(worker.write(worker.open(file.attributes.inode_id(), kWritable), kMiB, "part").is_ok());
    ASSERT_TRUE(coordinator.sync(file.handle).is_ok());
    cluster.crash_client(worker.get_client());
    EXPECT_EQ(coordinator.read(file.handle, kMiB, 100), "part");
  }
}

// Expected to fail. See journal/bugs/fsync-ignores-other-clients.md.
TEST(RemoteSyncTest, ASyncReportsTheWritesThatAnotherClientHasLost) {
  SimulatedCluster cluster(make_small_stripe_options(1));
  TestClient coordinator(cluster);
  TestClient worker(cluster);
  const CreatedFile file = coordinator.create("file");
  ASSERT_TRUE(worker.write(worker.open(file.attributes.inode_id(), kWritable), 0, "part").is_ok());
  cluster.crash_client(worker.get_client());
  const bool is_synced = coordinator.sync(file.handle).is_ok();
  ASSERT_EQ(coordinator.get_attributes(file.attributes.inode_id()).size(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_synced), "is_synced");
}

}  // namespace
}  // namespace dcfs
