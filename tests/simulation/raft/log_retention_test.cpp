#include <gtest/gtest.h>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

// The leader keeps 512 bytes of log for a follower that has received no snapshot. Each chunk has one key.
const RaftOptions kSmallLogOptions{.retained_bytes = 16, .snapshot_chunk_bytes = 1};

TEST(LogRetentionTest, AFollowerCatchesUpAlthoughMoreThanTheUsualLimitIsLoggedDuringItsSnapshot) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    RaftCluster cluster(seed, kSmallLogOptions);
    const ServerId follower = RaftCluster::list_followers(cluster.find_leader().value()).front();
    cluster.set_workload_enabled(true);
    cluster.crash_server(follower);
    cluster.get_simulator().run_for(5s);
    cluster.get_engine(follower).set_extra_delay(200ms);
    cluster.start_server(follower);
    EXPECT_TRUE(cluster.wait_until_repaired(20s)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace dcfs::raft
