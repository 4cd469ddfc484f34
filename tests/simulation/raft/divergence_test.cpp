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
            std::vector{fmt::format("diverged-{}-{}", RaftCluster::kGroup, get_initial_replica_id(holder))});
  for (const ServerId id : others) EXPECT_EQ(cluster.list_replicas(id).size(), 1);
}

}  // namespace
}  // namespace dcfs::raft
