#include <gtest/gtest.h>

#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

constexpr uint64_t kSeedCount = 10;

// The parameter is the seed.
class RaftScenario : public testing::TestWithParam<uint64_t> {
 protected:
  void write_commands(ServerId server_id, int count) {
    for (int index = 0; index < count; ++index) ASSERT_EQ(cluster.write(server_id).to_string(), Status().to_string());
  }

  // The read fails the test if a completed write is missing.
  void expect_new_leader(Duration timeout) {
    const auto new_leader = cluster.wait_for_leader(timeout, term);
    ASSERT_TRUE(new_leader);
    leader = *new_leader;
    term = cluster.get_leader_term();
    EXPECT_TRUE(cluster.read(leader).is_ok());
    write_commands(leader, 1);
  }

  void expect_same_leader() {
    ASSERT_EQ(cluster.find_leader(), leader);
    EXPECT_EQ(cluster.get_leader_term(), term);
  }

  void restart_server(ServerId server_id) {
    cluster.cut_power(server_id);
    cluster.start_server(server_id);
  }

  RaftCluster cluster{GetParam()};
  Simulator& simulator = cluster.get_simulator();
  ServerId leader = cluster.find_leader().value();
  uint64_t term = cluster.get_leader_term();
  const std::vector<ServerId> followers = RaftCluster::list_followers(leader);
};

INSTANTIATE_TEST_SUITE_P(Seeds, RaftScenario, testing::Range<uint64_t>(0, kSeedCount));

TEST_P(RaftScenario, WritesAndReadsTakeOneRoundTrip) {
  simulator.set_network_delay(10ms, 10ms);
  simulator.run_for(1s);
  EXPECT_TRUE(cluster.write(leader, 23ms).is_ok());
  EXPECT_TRUE(cluster.read(leader, 21ms).is_ok());
  EXPECT_EQ(cluster.write(followers[0]).get_code(), ErrorCode::kNotLeader);
  EXPECT_EQ(cluster.read(followers[0]).get_code(), ErrorCode::kNotLeader);
}

TEST_P(RaftScenario, SlowDisksDelayNeitherReadsNorHeartbeats) {
  cluster.get_engine(leader).set_extra_delay(2s);
  EXPECT_TRUE(cluster.write(leader, 20ms).is_ok());
  for (const ServerId follower : followers) cluster.get_engine(follower).set_extra_delay(2s);
  EXPECT_EQ(cluster.write(leader, 1900ms).get_code(), ErrorCode::kTimeout);
  EXPECT_TRUE(cluster.read(leader, 20ms).is_ok());
  expect_same_leader();
}

TEST_P(RaftScenario, ElectionSucceedsWhenSyncsExceedTheElectionTimeout) {
  for (const ServerId follower : followers) cluster.get_engine(follower).set_extra_delay(900ms);
  cluster.crash_server(leader);
  EXPECT_TRUE(cluster.wait_for_leader(10s, term));
}

TEST_P(RaftScenario, FailoverAfterCrashTakesUnderOneSecond) {
  write_commands(leader, 3);
  cluster.crash_server(leader);
  expect_new_leader(1s);
}

TEST_P(RaftScenario, PausedLeaderIsReplacedAndServesNoStaleRead) {
  const ServerId old_leader = leader;
  cluster.get_process(old_leader).pause();
  expect_new_leader(1s);
  cluster.get_process(old_leader).resume();
  EXPECT_EQ(cluster.read(old_leader).get_code(), ErrorCode::kNotLeader);
  simulator.run_for(2s);
  expect_same_leader();
}

TEST_P(RaftScenario, LeaderSurvivesAStallOfTheWholeMachine) {
  for (ServerId server_id = 0; server_id < RaftCluster::kVoterCount; ++server_id) {
    cluster.get_process(server_id).pause();
  }
  simulator.run_for(3s);
  cluster.get_process(leader).resume();
  simulator.run_for(200ms);
  cluster.heal();
  simulator.run_for(2s);
  expect_same_leader();
}

TEST_P(RaftScenario, LeaderThatHearsNoQuorumResigns) {
  for (const ServerId follower : followers) cluster.set_link_blocked(follower, leader, true);
  EXPECT_EQ(cluster.write(leader, 2s).get_code(), ErrorCode::kNotLeader);
  expect_new_leader(1500ms);
}

TEST_P(RaftScenario, IsolatedFollowerDoesNotDisruptTheLeader) {
  cluster.set_isolated(followers[0], true);
  cluster.set_link_blocked(leader, followers[1], true);
  simulator.run_for(5s);
  cluster.heal();
  EXPECT_TRUE(cluster.wait_until_repaired(5s));
  expect_same_leader();
}

TEST_P(RaftScenario, WholeClusterRestartElectsALeaderQuickly) {
  write_commands(leader, 50);
  for (ServerId server_id = 0; server_id < RaftCluster::kVoterCount; ++server_id) restart_server(server_id);
  expect_new_leader(1s);
}

TEST_P(RaftScenario, ThreeOfFiveRestartAfterAPowerCut) {
  write_commands(leader, 5);
  cluster.cut_power(leader);
  cluster.cut_power(followers[0]);
  for (const ServerId follower : {followers[1], followers[2], followers[3]}) restart_server(follower);
  expect_new_leader(2s);
}

TEST_P(RaftScenario, TwoDownPlusOneRestartElectsALeader) {
  cluster.crash_server(followers[0]);
  cluster.crash_server(followers[1]);
  write_commands(leader, 5);
  restart_server(followers[2]);
  EXPECT_EQ(cluster.write(leader, 500ms).get_code(), ErrorCode::kTimeout);
  expect_new_leader(1500ms);
}

TEST_P(RaftScenario, RestartedFollowerCountsAgainAfterCatchingUp) {
  restart_server(followers[0]);
  EXPECT_TRUE(cluster.wait_until_repaired(2s));
  simulator.run_for(1200ms);
  cluster.crash_server(followers[1]);
  cluster.crash_server(followers[2]);
  write_commands(leader, 1);
  expect_same_leader();
}

// A write is on the leader and two followers. One of those forgets it, and could form a quorum with the two that never
// had it. The rollback is too short for the counters to reveal.
TEST_P(RaftScenario, VoteFromAnOldDiskLosesNoCommittedWrite) {
  cluster.set_isolated(followers[2], true);
  cluster.set_isolated(followers[3], true);
  const SimulatedKeyValueEngine old_disk = cluster.get_engine(followers[0]);
  write_commands(leader, 3);
  // Drops the frames that the blocked links hold.
  simulator.reset_connections(cluster.get_process(leader).get_host());
  cluster.crash_server(leader);
  cluster.get_process(followers[1]).pause();
  cluster.restart_with_disk(followers[0], old_disk);
  simulator.unblock_all_links();
  EXPECT_FALSE(cluster.wait_for_leader(700ms, term));
  cluster.get_process(followers[1]).resume();
  const uint64_t command_count = cluster.get_history().observed_command_count;
  expect_new_leader(3s);
  EXPECT_EQ(cluster.get_history().observed_command_count, command_count + 1);
}

TEST_P(RaftScenario, RememberedCounterGuardsBeyondTwoFaults) {
  const SimulatedKeyValueEngine old_disk = cluster.get_engine(followers[0]);
  simulator.run_for(4s);
  cluster.cut_power(followers[2]);
  cluster.cut_power(followers[3]);
  write_commands(leader, 3);
  cluster.crash_server(leader);
  cluster.crash_server(followers[1]);
  cluster.restart_with_disk(followers[0], old_disk);
  cluster.start_server(followers[2]);
  cluster.start_server(followers[3]);
  EXPECT_FALSE(cluster.wait_for_leader(20s, term));
  cluster.start_server(followers[1]);
  expect_new_leader(3s);
}

TEST_P(RaftScenario, LeaderForgetsWhatARolledBackFollowerHadMatched) {
  const SimulatedKeyValueEngine old_disk = cluster.get_engine(followers[0]);
  write_commands(leader, 10);
  cluster.restart_with_disk(followers[0], old_disk);
  simulator.run_for(500ms);
  EXPECT_EQ(cluster.get_replica(followers[0])->get_applied_index(), cluster.get_replica(leader)->get_applied_index());
  EXPECT_EQ(cluster.get_status(leader)->current_replica_ids_size(), 4);
  simulator.run_for(1s);
  EXPECT_EQ(cluster.get_status(leader)->current_replica_ids_size(), 5);
}

TEST_P(RaftScenario, DeposedLeaderCannotCommitWithARolledBackFollower) {
  const ServerId old_leader = leader;
  const SimulatedKeyValueEngine old_disk = cluster.get_engine(followers[1]);
  cluster.get_process(old_leader).pause();
  cluster.set_isolated(old_leader, true);
  cluster.set_isolated(followers[0], true);
  expect_new_leader(2s);
  cluster.set_isolated(followers[1], true);
  cluster.restart_with_disk(followers[1], old_disk);
  for (const ServerId follower : {followers[0], followers[1]}) {
    cluster.set_link_blocked(old_leader, follower, false);
    cluster.set_link_blocked(follower, old_leader, false);
  }
  cluster.get_process(old_leader).resume();
  EXPECT_FALSE(cluster.read(old_leader, 300ms).is_ok());
  EXPECT_FALSE(cluster.write(old_leader, 300ms).is_ok());
}

TEST_P(RaftScenario, RepeatedBootstrapRequestRecreatesNoVoter) {
  simulator.run_for(3s);
  cluster.crash_server(followers[2]);
  cluster.crash_server(followers[3]);
  write_commands(leader, 3);
  cluster.crash_server(leader);
  cluster.crash_server(followers[1]);
  cluster.restart_with_disk(followers[0], {});
  cluster.start_server(followers[2]);
  cluster.start_server(followers[3]);
  simulator.run_for(10ms);
  ASSERT_TRUE(cluster.call<proto::CreateReplica>(followers[0], cluster.make_bootstrap_request(followers[0])).is_ok());
  EXPECT_FALSE(cluster.wait_for_leader(10s, term));
  cluster.heal();
  expect_new_leader(3s);
}

TEST_P(RaftScenario, LaggingFollowerReceivesASnapshotAndCanLead) {
  cluster.crash_server(followers[0]);
  simulator.run_for(1s);
  write_commands(leader, 100);
  const uint64_t state_machine_count = cluster.get_history().state_machine_count;
  cluster.start_server(followers[0]);
  ASSERT_TRUE(cluster.wait_until_repaired(3s));
  EXPECT_EQ(cluster.get_history().state_machine_count, state_machine_count + 2);
  ASSERT_TRUE(cluster.transfer_leadership(leader, get_initial_replica_id(followers[0])).is_ok());
  expect_new_leader(100ms);
  EXPECT_EQ(leader, followers[0]);
}

TEST_P(RaftScenario, PowerLossDuringASnapshotKeepsAConsistentState) {
  cluster.set_workload_enabled(true);
  for (int attempt = 0; attempt < 30; ++attempt) {
    cluster.cut_power(followers[0]);
    simulator.run_for(1500ms);
    cluster.start_server(followers[0]);
    simulator.run_for(1ms * (simulator.get_random()() % 120));
  }
  EXPECT_TRUE(cluster.wait_until_repaired(3s));
}

TEST_P(RaftScenario, WipedAndCorruptReplicasAreReplaced) {
  write_commands(leader, 100);
  cluster.restart_with_disk(followers[0], {});
  const ServerId old_leader = leader;
  cluster.get_engine(old_leader).corrupt_stores();
  EXPECT_EQ(cluster.write(old_leader).get_code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(cluster.list_replicas(old_leader).empty());
  EXPECT_EQ(cluster.get_status(old_leader).get_code(), ErrorCode::kNotFound);
  expect_new_leader(1500ms);
  EXPECT_TRUE(cluster.wait_until_repaired(10s));
}

TEST_P(RaftScenario, RemovedLeaderHandsOverAndDoesNotDisrupt) {
  ASSERT_TRUE(cluster.remove_member(leader, get_initial_replica_id(leader)).is_ok());
  expect_new_leader(100ms);
  const ServerId removed = followers[leader == followers[0] ? 1 : 0];
  ASSERT_TRUE(cluster.remove_member(leader, get_initial_replica_id(removed)).is_ok());
  simulator.run_for(10s);
  expect_same_leader();
}

TEST_P(RaftScenario, InvalidAdministrationIsRefused) {
  const ServerId spare = RaftCluster::kVoterCount;
  EXPECT_EQ(cluster.call<proto::ChangeMembership>(leader, {}).get_code(), ErrorCode::kStaleVersion);
  EXPECT_EQ(cluster.remove_member(followers[0], 1).get_code(), ErrorCode::kNotLeader);
  EXPECT_EQ(cluster.remove_member(leader, 99).get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(cluster.transfer_leadership(leader, 99).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster.call<proto::CreateReplica>(spare, {}).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster.call<proto::CreateReplica>(spare, cluster.make_bootstrap_request(0)).get_code(),
            ErrorCode::kInvalidArgument);
  ASSERT_TRUE(cluster.add_learner(leader, spare).is_ok());
  EXPECT_EQ(cluster.promote_member(leader, RaftCluster::kVoterCount + 1).get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(cluster.replace_voter(leader, RaftCluster::kVoterCount + 1, 1).get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(cluster.replace_voter(leader, RaftCluster::kVoterCount + 1, 99).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster.replace_voter(leader, 2, 1).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster.add_learner(leader, followers[0]).get_code(), ErrorCode::kAlreadyExists);
}

TEST_P(RaftScenario, ADelayedCreationDoesNotDeleteANewerReplica) {
  const ServerId spare = RaftCluster::kVoterCount;
  proto::CreateReplica::Request delayed;
  delayed.set_replica_id(RaftCluster::kVoterCount + 1);
  delayed.set_previous_membership_index(cluster.get_status(leader)->membership_index());
  ASSERT_TRUE(cluster.add_learner(leader, spare).is_ok());
  simulator.run_for(2s);
  ASSERT_TRUE(cluster.remove_member(leader, delayed.replica_id()).is_ok());
  ASSERT_TRUE(cluster.add_learner(leader, spare).is_ok());
  simulator.run_for(2s);
  ASSERT_TRUE(cluster.promote_member(leader, delayed.replica_id() + 1).is_ok());
  EXPECT_EQ(cluster.call<proto::CreateReplica>(spare, delayed).get_code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(cluster.get_status(spare)->replica_id(), delayed.replica_id() + 1);
}

TEST_P(RaftScenario, CreationIsIdempotentAndDeletionNamesTheReplica) {
  const ServerId server_id = followers[0];
  Replica* const replica = cluster.get_replica(server_id);
  ASSERT_TRUE(cluster.call<proto::CreateReplica>(server_id, cluster.make_bootstrap_request(server_id)).is_ok());
  proto::DeleteReplica::Request deletion;
  deletion.set_replica_id(99);
  ASSERT_TRUE(cluster.call<proto::DeleteReplica>(server_id, deletion).is_ok());
  EXPECT_EQ(cluster.get_replica(server_id), replica);
  deletion.set_replica_id(get_initial_replica_id(server_id));
  ASSERT_TRUE(cluster.call<proto::DeleteReplica>(server_id, deletion).is_ok());
  EXPECT_TRUE(cluster.list_replicas(server_id).empty());
  EXPECT_TRUE(cluster.get_engine(server_id).list_stores()->empty());
}

}  // namespace
}  // namespace dcfs::raft
