#include <gtest/gtest.h>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

TEST(ApplyBacklogTest, AServerAnswersPromptlyWhileItsReplicaAppliesCostlyEntries) {
  RaftCluster cluster(1);
  const ServerId leader = cluster.find_leader().value();
  const ServerId follower = RaftCluster::list_followers(leader).front();
  cluster.crash_server(follower);
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(cluster.write(leader).is_ok());
  cluster.set_apply_cost(follower, 40ms);
  cluster.start_server(follower);
  cluster.get_simulator().run_for(5ms);
  const uint64_t last_index = cluster.get_replica(leader)->get_applied_index();
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(cluster.get_status(follower).is_ok());
    cluster.get_simulator().run_for(20ms);
  }
  EXPECT_EQ(cluster.get_replica(follower)->get_applied_index(), last_index);
}

}  // namespace
}  // namespace dcfs::raft
