#include <gtest/gtest-spi.h>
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
    EXPECT_EQ(cluster.transfer_leadership(successor, get_initial_replica_id(leader)).get_code(),
              ErrorCode::kUnavailable);
    simulator.run_for(500ms);
  }
  EXPECT_EQ(cluster.get_leader_term(), successor_term);
  set_slow(leader, false);
  simulator.run_for(15s);
  EXPECT_TRUE(cluster.transfer_leadership(successor, get_initial_replica_id(leader)).is_ok());
}

TEST_P(SlowLeaderTest, StaysThroughABriefSlowdown) {
  set_slow(leader, true);
  simulator.run_for(150ms);
  set_slow(leader, false);
  simulator.run_for(2s);
  if (std::get<Slowness>(GetParam()) != Slowness::kLoss) EXPECT_EQ(cluster.get_leader_term(), term);
}

TEST(SlowGroupTest, ALeaderWhoseQuorumAnswersLateButWithinEachIntervalHandsOverToAFastReplica) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    Simulator& simulator = cluster.get_simulator();
    cluster.set_workload_enabled(true);
    const ServerId leader = cluster.find_leader().value();
    const std::set<ServerId> slow_servers = {leader, RaftCluster::list_followers(leader).front()};
    for (const ServerId id : slow_servers) {
      simulator.set_host_conditions(cluster.get_process(id).get_host(), {.extra_delay = 12ms + seed * 1ms});
    }
    simulator.run_for(4s);
    const ServerId successor = cluster.find_leader().value();
    ASSERT_FALSE(slow_servers.contains(successor)) << "seed " << seed;
    EXPECT_EQ(cluster.transfer_leadership(successor, get_initial_replica_id(leader)).get_code(),
              ErrorCode::kUnavailable)
        << "seed " << seed;
  }
}

TEST(SlowGroupTest, ALeaderStaysIfNoOtherReplicaHasAMuchLowerLatency) {
  RaftCluster cluster(1);
  const uint64_t term = cluster.get_leader_term();
  cluster.get_simulator().set_network_delay(10ms, 35ms);
  cluster.get_simulator().run_for(5min);
  EXPECT_EQ(cluster.get_leader_term(), term);
}

TEST(SlowGroupTest, HandoversEndIfTheLatencyFollowsTheLeadership) {
  RaftCluster cluster(1);
  Simulator& simulator = cluster.get_simulator();
  const uint64_t term = cluster.get_leader_term();
  for (int round = 0; round < 600; ++round) {
    for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) {
      simulator.set_host_conditions(cluster.get_process(id).get_host(),
                                    {.extra_delay = cluster.find_leader() == id ? 25ms : 0ms});
    }
    simulator.run_for(100ms);
  }
  EXPECT_EQ(cluster.get_leader_term(), term + 2);
}

TEST(SlowGroupTest, ALeaderStaysThroughAStallOfTheWholeGroup) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    const uint64_t term = cluster.get_leader_term();
    const ServerId leader = cluster.find_leader().value();
    for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) cluster.get_process(id).pause();
    cluster.get_simulator().run_for(2s);
    for (const ServerId id : RaftCluster::list_followers(leader)) cluster.get_process(id).resume();
    cluster.get_simulator().run_for(50ms);
    cluster.get_process(leader).resume();
    cluster.get_simulator().run_for(2s);
    EXPECT_EQ(cluster.get_leader_term(), term) << "seed " << seed;
  }
}

TEST(SlowGroupTest, HandoversBecomeRareIfEveryReplicaIsSlow) {
  RaftCluster cluster(1);
  const uint64_t term = cluster.get_leader_term();
  cluster.get_simulator().set_network_delay(70ms, 90ms);
  cluster.get_simulator().run_for(5min);
  EXPECT_LE(cluster.get_leader_term(), term + 4);
}

// No election can succeed, because a vote expires before it arrives.
TEST(SlowGroupTest, ALeaderStaysIfEveryRoundTripExceedsTheVoteLifetime) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    RaftCluster cluster(seed);
    cluster.set_workload_enabled(true);
    const ServerId leader = cluster.find_leader().value();
    for (Duration delay = 100ms; delay <= 600ms; delay += 100ms) {
      cluster.get_simulator().set_network_delay(delay - 50ms, delay);
      cluster.get_simulator().run_for(200ms);
    }
    cluster.get_simulator().run_for(1min);
    ASSERT_EQ(cluster.find_leader(), leader) << "seed " << seed;
    EXPECT_TRUE(cluster.write(leader, 3s).is_ok()) << "seed " << seed;
  }
}

// Neither sees the other lag, because they run at the same times.
TEST(SlowGroupTest, TwoReplicasThatStallTogetherDoNotHandOverBackAndForth) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    Simulator& simulator = cluster.get_simulator();
    const ServerId leader = cluster.find_leader().value();
    const std::set<ServerId> stalled_servers = {leader, RaftCluster::list_followers(leader).front()};
    for (int round = 0; round < 15; ++round) {
      for (const ServerId id : stalled_servers) cluster.get_process(id).pause();
      simulator.run_for(250ms);
      for (const ServerId id : stalled_servers) cluster.get_process(id).resume();
      simulator.run_for(20ms);
    }
    EXPECT_FALSE(stalled_servers.contains(cluster.find_leader().value_or(leader))) << "seed " << seed;
  }
}

TEST(SlowGroupTest, EachOfSixLeadersThatAreStarvedInTurnHandsOver) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    RaftCluster cluster(seed);
    Simulator& simulator = cluster.get_simulator();
    cluster.set_workload_enabled(true);
    for (int turn = 0; turn < 6; ++turn) {
      const ServerId leader = cluster.find_leader().value();
      const TimePoint deadline = simulator.get_time() + 4s;
      while (cluster.find_leader().value_or(leader) == leader) {
        ASSERT_LT(simulator.get_time(), deadline) << "seed " << seed << ", turn " << turn;
        cluster.get_process(leader).pause();
        simulator.run_for(250ms);
        cluster.get_process(leader).resume();
        simulator.run_for(20ms);
      }
    }
  }
}

// Expected to fail. The third cannot tell a slow link from one that its leadership saturates, and backs off.
TEST(SlowGroupKnownIssueTest, EachOfThreeLeadersWhoseLinksTurnSlowInTurnHandsOver) {
  RaftCluster cluster(1);
  Simulator& simulator = cluster.get_simulator();
  const auto slow_down_leader = [&] {
    const ServerId leader = cluster.find_leader().value();
    simulator.set_host_conditions(cluster.get_process(leader).get_host(), {.extra_delay = 150ms});
    const bool is_replaced = simulator.run_until([&] { return cluster.find_leader().value_or(leader) != leader; }, 5s);
    simulator.set_host_conditions(cluster.get_process(leader).get_host(), {});
    return is_replaced;
  };
  for (int turn = 0; turn < 2; ++turn) ASSERT_TRUE(slow_down_leader());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(slow_down_leader()), "slow_down_leader");
}

TEST(SlowGroupTest, ALeaderThatIsLateBecauseOfItsLoadDoesNotHandOver) {
  RaftCluster cluster(1);
  SimulatedProcess& leader = cluster.get_process(cluster.find_leader().value());
  const uint64_t term = cluster.get_leader_term();
  for (int round = 0; round < 100; ++round) {
    leader.run_function([&] { leader.consume_cpu(250ms); });
    cluster.get_simulator().run_for(260ms);
  }
  EXPECT_EQ(cluster.get_leader_term(), term);
}

TEST(SlowGroupTest, ALeaderThatIsLateBecauseOfItsSlowProcessorHandsOver) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    cluster.set_workload_enabled(true);
    const ServerId leader = cluster.find_leader().value();
    cluster.get_process(leader).set_cpu_costs({.per_message = 8ms});
    const auto is_replaced = [&] { return cluster.find_leader().value_or(leader) != leader; };
    EXPECT_TRUE(cluster.get_simulator().run_until(is_replaced, 3s)) << "seed " << seed;
  }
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

TEST(SlowGroupTest, AfterAPowerCutTheOthersCopyTheNewestEntryFromALossyReplica) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    RaftCluster cluster(seed);
    const ServerId leader = cluster.find_leader().value();
    const uint64_t term = cluster.get_leader_term();
    cluster.set_isolated(leader, true);
    EXPECT_EQ(cluster.write(leader, 50ms).get_code(), ErrorCode::kTimeout);
    for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) cluster.cut_power(id);
    cluster.get_simulator().set_host_conditions(cluster.get_process(leader).get_host(), {.loss_percent = 38});
    cluster.heal();
    EXPECT_TRUE(cluster.wait_for_leader(4s, term)) << "seed " << seed;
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

TEST(SlowGroupTest, ALossyLeaderThatHandsOverDoesNotDelayTheElectionOfItsSuccessor) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    RaftCluster cluster(seed);
    Simulator& simulator = cluster.get_simulator();
    cluster.set_workload_enabled(true);
    const ServerId leader = cluster.find_leader().value();
    simulator.set_host_conditions(cluster.get_process(leader).get_host(), {.loss_percent = 26});
    cluster.set_isolated(RaftCluster::list_followers(leader).front(), true);
    const auto is_replaced = [&] { return cluster.find_leader().value_or(leader) != leader; };
    EXPECT_TRUE(simulator.run_until(is_replaced, 2500ms)) << "seed " << seed;
  }
}

TEST(SlowGroupTest, ALeaderThatResignedCampaignsAtOnceIfTheQuorumNeedsIt) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    RaftCluster cluster(seed);
    cluster.set_workload_enabled(true);
    const std::vector<ServerId> followers = RaftCluster::list_followers(cluster.find_leader().value());
    const uint64_t term = cluster.get_leader_term();
    for (const size_t index : {0, 1}) cluster.crash_server(followers[index]);
    cluster.get_simulator().run_for(1s);
    cluster.set_isolated(followers[2], true);
    cluster.get_simulator().run_for(1s);
    ASSERT_FALSE(cluster.find_leader());
    cluster.get_simulator().reset_connections(cluster.get_process(followers[2]).get_host());
    cluster.set_isolated(followers[2], false);
    EXPECT_TRUE(cluster.wait_for_leader(800ms, term)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace dcfs::raft
