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

// The parameter is the seed.
class LaggingCandidateTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Returns once the follower has a log whose entries take it 20 s to apply.
  LaggingCandidateTest() {
    cluster_.set_isolated(follower_, true);
    for (int count = 0; count < 1000; ++count) EXPECT_TRUE(cluster_.write(leader_).is_ok());
    cluster_.set_apply_cost(follower_, 20ms);
    cluster_.set_isolated(follower_, false);
    cluster_.get_simulator().run_for(3s);
  }

  RaftCluster cluster_{GetParam(), RaftOptions()};
  const ServerId leader_ = cluster_.find_leader().value();
  const ServerId follower_ = RaftCluster::list_followers(leader_).front();
};

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingCandidateTest, testing::Range<uint64_t>(1, 13));

TEST_P(LaggingCandidateTest, AnotherReplicaServesAfterAFailover) {
  const uint64_t term = cluster_.get_leader_term();
  cluster_.crash_server(leader_);
  EXPECT_TRUE(cluster_.wait_for_leader(1600ms, term).has_value());
}

TEST_P(LaggingCandidateTest, ItHandsOverIfOnlyItsLogCanWin) {
  const uint64_t term = cluster_.get_leader_term();
  const std::vector<ServerId> followers = RaftCluster::list_followers(leader_);
  cluster_.crash_server(followers[1]);
  for (const ServerId id : {followers[2], followers[3]}) cluster_.set_link_blocked(leader_, id, true);
  EXPECT_FALSE(cluster_.write(leader_, 200ms).is_ok());
  cluster_.crash_server(leader_);
  EXPECT_TRUE(cluster_.wait_for_leader(4s, term).has_value());
}

TEST_P(LaggingCandidateTest, TheLeadersStatusNamesItUntilItHasAppliedItsLog) {
  const auto status = cluster_.get_status(leader_);
  ASSERT_EQ(status->backlogged_replica_ids_size(), 1);
  EXPECT_EQ(status->backlogged_replica_ids(0), get_initial_replica_id(follower_));
  cluster_.get_simulator().run_for(1min);
  EXPECT_EQ(cluster_.get_status(leader_)->backlogged_replica_ids_size(), 0);
}

TEST_P(LaggingCandidateTest, ATransferToItIsRefused) {
  cluster_.get_simulator().run_for(12s);
  EXPECT_EQ(cluster_.transfer_leadership(leader_, get_initial_replica_id(follower_)).get_code(),
            ErrorCode::kUnavailable);
  EXPECT_EQ(cluster_.find_leader(), leader_);
}

}  // namespace
}  // namespace dcfs::raft
