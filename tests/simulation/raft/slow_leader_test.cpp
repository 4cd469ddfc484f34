#include <gtest/gtest.h>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

enum class Slowness : uint8_t { kDisk, kNetwork, kLoss, kProcess };

// The parameters are the seed and the kind of slowness.
class SlowLeaderTest : public testing::TestWithParam<std::tuple<uint64_t, Slowness>> {
 protected:
  SlowLeaderTest() { cluster.set_workload_enabled(true); }

  void set_slow(ServerId server_id, bool is_slow) {
    const auto is = [&](Slowness slowness) { return is_slow && std::get<Slowness>(GetParam()) == slowness; };
    SimulatedProcess& process = cluster.get_process(server_id);
    cluster.get_engine(server_id).set_extra_delay(is(Slowness::kDisk) ? 500ms : 0ms);
    process.set_turn_interval(is(Slowness::kProcess) ? 250ms : 0ms);
    simulator.set_host_conditions(process.get_host(), {.extra_delay = is(Slowness::kNetwork) ? 150ms : 0ms,
                                                       .loss_percent = is(Slowness::kLoss) ? 25U : 0U});
  }

  RaftCluster cluster{std::get<uint64_t>(GetParam())};
  Simulator& simulator = cluster.get_simulator();
  const ServerId leader = cluster.find_leader().value();
  const uint64_t term = cluster.get_leader_term();
  const ServerId follower = RaftCluster::list_followers(leader).front();
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowLeaderTest,
                         testing::Combine(testing::Range<uint64_t>(0, 3),
                                          testing::Values(Slowness::kDisk, Slowness::kNetwork, Slowness::kLoss,
                                                          Slowness::kProcess)));

TEST_P(SlowLeaderTest, IsReplacedByAFastReplicaAndReturnsOnlyOnceItIsFast) {
  set_slow(leader, true);
  set_slow(follower, true);
  simulator.run_for(4s);
  const ServerId successor = cluster.find_leader().value();
  EXPECT_NE(successor, leader);
  EXPECT_NE(successor, follower);
  EXPECT_TRUE(cluster.write(successor, 20ms).is_ok());

  const uint64_t successor_term = cluster.get_leader_term();
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_EQ(cluster.transfer_leadership(successor, get_founding_replica_id(leader)).get_code(),
              ErrorCode::kUnavailable);
    simulator.run_for(500ms);
  }
  EXPECT_EQ(cluster.get_leader_term(), successor_term);
  set_slow(leader, false);
  simulator.run_for(15s);
  EXPECT_TRUE(cluster.transfer_leadership(successor, get_founding_replica_id(leader)).is_ok());
}

TEST_P(SlowLeaderTest, StaysThroughABriefSlowdown) {
  set_slow(leader, true);
  simulator.run_for(150ms);
  set_slow(leader, false);
  simulator.run_for(2s);
  if (std::get<Slowness>(GetParam()) != Slowness::kLoss) EXPECT_EQ(cluster.get_leader_term(), term);
}

TEST(SlowGroupTest, HandoversBecomeRareIfEveryReplicaIsSlow) {
  RaftCluster cluster(1);
  const uint64_t term = cluster.get_leader_term();
  cluster.get_simulator().set_network_delay(70ms, 90ms);
  cluster.get_simulator().run_for(5min);
  EXPECT_LE(cluster.get_leader_term(), term + 4);
}

TEST(SlowGroupTest, APowerCutEndsWithALeaderAlthoughOnlyASlowReplicaHasTheNewestEntry) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    const ServerId leader = cluster.find_leader().value();
    const uint64_t term = cluster.get_leader_term();
    cluster.get_simulator().set_host_conditions(cluster.get_process(leader).get_host(), {.extra_delay = 270ms});
    EXPECT_EQ(cluster.write(leader, 50ms).get_code(), ErrorCode::kTimeout);
    for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) cluster.cut_power(id);
    cluster.heal();
    EXPECT_TRUE(cluster.wait_for_leader(6s, term)) << "seed " << seed;
  }
}

TEST(SlowGroupTest, ACandidateWithASlowDiskDoesNotDelayTheElection) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    const ServerId leader = cluster.find_leader().value();
    const uint64_t term = cluster.get_leader_term();
    cluster.get_engine(RaftCluster::list_followers(leader).front()).set_extra_delay(5s);
    cluster.crash_server(leader);
    EXPECT_TRUE(cluster.wait_for_leader(1500ms, term)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace dcfs::raft
