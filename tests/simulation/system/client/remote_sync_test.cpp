// An fsync covers the writes of all clients.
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

}  // namespace
}  // namespace dcfs
