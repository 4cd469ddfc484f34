#include <gtest/gtest.h>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

// The parameter is the seed.
class ColdElectionTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Commits `command_count` commands on the leader, `rolled_back` and `holder` only. Then the leader crashes, and
  // `rolled_back` restarts without them. The rollback is too short for the remembered counters to detect.
  void leave_commands_on_holder(int command_count) {
    for (const ServerId id : lagging_servers) cluster.set_isolated(id, true);
    const SimulatedKeyValueEngine old_disk = cluster.get_engine(rolled_back);
    for (int index = 0; index < command_count; ++index) ASSERT_TRUE(cluster.write(leader).is_ok());
    simulator.reset_connections(cluster.get_process(leader).get_host());
    cluster.crash_server(leader);
    cluster.restart_with_disk(rolled_back, old_disk);
    simulator.unblock_all_links();
  }

  void block_link(ServerId first, ServerId second) {
    cluster.set_link_blocked(first, second, true);
    cluster.set_link_blocked(second, first, true);
  }

  void restart_server(ServerId id) {
    cluster.cut_power(id);
    cluster.start_server(id);
  }

  void expect_leader_with_commands(int command_count, Duration timeout) {
    const std::optional<ServerId> next_leader = cluster.wait_for_leader(timeout, term);
    ASSERT_TRUE(next_leader);
    EXPECT_EQ(cluster.get_replica(*next_leader)->get_state().get("count"), std::to_string(command_count));
  }

  RaftCluster cluster{GetParam()};
  Simulator& simulator = cluster.get_simulator();
  const ServerId leader = cluster.find_leader().value();
  const uint64_t term = cluster.get_leader_term();
  const std::vector<ServerId> followers = RaftCluster::list_followers(leader);
  const std::array<ServerId, 2> lagging_servers{followers[0], followers[1]};
  const ServerId rolled_back = followers[2];
  const ServerId holder = followers[3];
};

INSTANTIATE_TEST_SUITE_P(Seeds, ColdElectionTest, testing::Range<uint64_t>(0, 20));

TEST_P(ColdElectionTest, ARolledBackCandidateWithoutALinkToTheHolderLosesNoEntry) {
  leave_commands_on_holder(1);
  block_link(rolled_back, holder);
  expect_leader_with_commands(1, 5s);
}

// The holder has compacted its log, so the other replicas cannot copy the entries.
TEST_P(ColdElectionTest, ItLosesNoEntryAfterAPowerCutEither) {
  leave_commands_on_holder(60);
  block_link(rolled_back, holder);
  for (const ServerId id : {lagging_servers[0], lagging_servers[1], holder}) restart_server(id);
  expect_leader_with_commands(60, 5s);
}

TEST_P(ColdElectionTest, AHolderThatIsPausedFor40SecondsIsAwaited) {
  leave_commands_on_holder(1);
  cluster.get_process(holder).pause();
  EXPECT_FALSE(cluster.wait_for_leader(40s, term));
  cluster.get_process(holder).resume();
  expect_leader_with_commands(1, 3s);
}

TEST_P(ColdElectionTest, AHolderThatIsIsolatedFor40SecondsIsAwaited) {
  leave_commands_on_holder(1);
  cluster.set_isolated(holder, true);
  EXPECT_FALSE(cluster.wait_for_leader(40s, term));
  cluster.set_isolated(holder, false);
  expect_leader_with_commands(1, 10s);
}

// The clocks of the other three replicas run 200 times too fast, so each of their timeouts expires before the holder
// can answer.
TEST_P(ColdElectionTest, TimersThatExpireEarlyLoseNoEntry) {
  leave_commands_on_holder(1);
  simulator.set_host_conditions(cluster.get_process(holder).get_host(), {.extra_delay = 20ms});
  const std::array fast_servers{lagging_servers[0], lagging_servers[1], rolled_back};
  for (const ServerId id : fast_servers) cluster.get_process(id).set_clock_rate(200);
  simulator.run_for(200ms);
  for (const ServerId id : fast_servers) cluster.get_process(id).set_clock_rate(1);
  expect_leader_with_commands(1, 5s);
}

TEST_P(ColdElectionTest, TheGroupRecoversIfOneOfThreeSilentServersRestarts) {
  ASSERT_TRUE(cluster.write(leader).is_ok());
  for (const ServerId id : {leader, followers[0]}) cluster.set_isolated(id, true);
  restart_server(followers[1]);
  expect_leader_with_commands(1, 48s);
}

TEST_P(ColdElectionTest, TwoSilentServersDelayTheElectionAfterAPowerCutByUnderTwoSeconds) {
  ASSERT_TRUE(cluster.write(leader).is_ok());
  for (const ServerId id : {leader, followers[0]}) cluster.set_isolated(id, true);
  for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) restart_server(id);
  expect_leader_with_commands(1, 2s);
}

TEST_P(ColdElectionTest, APowerCutEndsWithALeaderAlthoughNoReplicaReachesAllOthers) {
  ASSERT_TRUE(cluster.write(leader).is_ok());
  for (const ServerId id : {1, 3, 4}) block_link(0, id);
  for (const ServerId id : {2, 4}) block_link(1, id);
  for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) restart_server(id);
  expect_leader_with_commands(1, 3s);
}

}  // namespace
}  // namespace dcfs::raft
