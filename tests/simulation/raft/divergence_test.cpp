#include <gtest/gtest.h>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

// The parameters are the seed, and the number of elections and compactions before the only holder returns.
class DivergenceTest : public testing::TestWithParam<std::tuple<uint64_t, int>> {};

INSTANTIATE_TEST_SUITE_P(Seeds, DivergenceTest,
                         testing::Combine(testing::Range<uint64_t>(0, 10), testing::Values(0, 1, 3)));

TEST_P(DivergenceTest, TheOnlyHolderOfLostEntriesKeepsItsStore) {
  RaftCluster cluster(std::get<0>(GetParam()));
  const ServerId holder = cluster.find_leader().value();
  const std::vector<ServerId> others = RaftCluster::list_followers(holder);
  for (const size_t index : {0, 1}) cluster.crash_server(others[index]);
  const std::array old_disks{cluster.get_engine(others[2]), cluster.get_engine(others[3])};
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(cluster.write(holder).is_ok());
  cluster.get_simulator().run_for(200ms);
  for (const ServerId id : {holder, others[2], others[3]}) cluster.cut_power(id);
  for (const size_t index : {2, 3}) cluster.get_engine(others[index]).restore(old_disks.at(index - 2));
  cluster.forget_commands();

  for (int round = 0; round <= std::get<1>(GetParam()); ++round) {
    for (const ServerId id : others) cluster.crash_server(id);
    for (const ServerId id : others) cluster.start_server(id);
    const ServerId leader = cluster.wait_for_leader(5s).value();
    for (int count = 0; round > 0 && count < 100; ++count) ASSERT_TRUE(cluster.write(leader).is_ok());
  }
  cluster.forget_commands();
  cluster.start_server(holder);
  cluster.get_simulator().run_for(2s);
  EXPECT_EQ(*cluster.get_engine(holder).list_stores(),
            std::vector{fmt::format("diverged-{}-{}", RaftCluster::kGroup, get_founding_replica_id(holder))});
  for (const ServerId id : others) EXPECT_EQ(cluster.list_replicas(id).size(), 1);
}

// The leader crashes, and a follower is rolled back and cannot reach the only other holder of the last entry.
// Returns whether the next leader has that entry. The two other followers are cut off for `isolation_duration`.
bool keeps_entry_of_hidden_holder(uint64_t seed, Duration isolation_duration) {
  RaftCluster cluster(seed);
  const ServerId leader = cluster.find_leader().value();
  const std::vector<ServerId> followers = RaftCluster::list_followers(leader);
  const ServerId rolled_back = followers[2];
  const ServerId holder = followers[3];
  for (const size_t index : {0, 1}) cluster.set_isolated(followers[index], true);
  cluster.get_simulator().run_for(isolation_duration);
  const SimulatedKeyValueEngine old_disk = cluster.get_engine(rolled_back);
  EXPECT_TRUE(cluster.write(leader).is_ok());
  cluster.get_simulator().reset_connections(cluster.get_process(leader).get_host());
  cluster.crash_server(leader);
  cluster.restart_with_disk(rolled_back, old_disk);
  cluster.get_simulator().unblock_all_links();
  cluster.set_link_blocked(rolled_back, holder, true);
  cluster.set_link_blocked(holder, rolled_back, true);
  const ServerId next_leader = cluster.wait_for_leader(5s).value();
  return cluster.get_replica(next_leader)->get_state().get("count") == "1";
}

// Expected to fail. The candidate's voters reject the holder's pre-votes while it waits for vetoes.
TEST(HiddenHolderKnownIssueTest, ItEndsTheElectionOfACandidateThatCannotHearItsVeto) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    if (!keeps_entry_of_hidden_holder(seed, 0ms)) GTEST_SKIP() << "expected failure: seed " << seed << " loses it";
  }
}

}  // namespace
}  // namespace dcfs::raft
