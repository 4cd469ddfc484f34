#include "raft/core/raft_core.h"

#include <gmock/gmock.h>

#include "common/timeouts.h"
#include "simulation/simulated_key_value_engine.h"
#include "simulation/simulator.h"

namespace dcfs::raft {
namespace {

// Drives replica 1 of five by hand, to force the orders of messages that random tests rarely reach.
class RaftCoreTest : public testing::Test {
 protected:
  RaftCoreTest() {
    for (ReplicaId replica_id = 1; replica_id <= 5; ++replica_id) {
      proto::RaftMember& member = *membership.add_members();
      member.set_replica_id(replica_id);
      member.set_server_id(replica_id);
      member.set_address("peer:1");
    }
    RaftStorage::format_store(*open_store(), membership);
    restart_replica();
  }

  std::unique_ptr<KeyValueStore> open_store() {
    return *simulator.run_task(process, [&] { return engine.open_store("store"); });
  }

  void restart_replica() {
    core.reset();
    storage = *RaftStorage::load(open_store());
    core.emplace(ReplicaIdentity{0, 1}, *storage, simulator.get_random()(), now);
  }

  void sync_storage() {
    ASSERT_TRUE(simulator.run_task(process, [&] { return storage->sync(); }).is_ok());
  }

  proto::RaftResponseHeader make_header(ReplicaId replica_id) const {
    proto::RaftResponseHeader header;
    header.set_term(storage->get_term());
    header.set_boot_id(replica_id + (restarted_ids.contains(replica_id) ? 100 : 0));
    header.set_is_recovering(restarted_ids.contains(replica_id));
    return header;
  }

  void answer_votes(const Outbox& outbox, const std::set<ReplicaId>& voter_ids,
                    Vote::Decision decision = Vote::GRANTED) {
    for (const auto& [address, ticket, request] : outbox.votes) {
      Vote::Response response;
      *response.mutable_header() = make_header(ticket.voter_id);
      response.set_decision(decision);
      response.set_has_voted(voted_ids.contains(ticket.voter_id));
      response.mutable_required_voter_ids()->Assign(required_ids.begin(), required_ids.end());
      if (voter_ids.contains(ticket.voter_id)) core->handle_vote_response(ticket, response, now);
    }
  }

  // Returns the requests of the real vote.
  Outbox win_pre_vote() {
    now += timeouts::kMaxElectionTimeout;
    // A replica that has heard a leader takes this jump of the clock for a stall, and waits once more.
    const bool knows_leader = core->get_leader_id() != 0;
    Outbox pre_votes = core->poll(now);
    if (knows_leader && pre_votes.votes.empty()) pre_votes = core->poll(now = core->get_deadline());
    EXPECT_FALSE(pre_votes.votes.empty());
    answer_votes(pre_votes, {2, 3, 4});
    Outbox outbox = core->poll(now);
    sync_storage();
    core->poll(now);
    return outbox;
  }

  void win_election() {
    answer_votes(win_pre_vote(), {2, 3, 4});
    answer_votes(core->poll(now), {2, 3, 4});
    core->poll(now);
    sync_storage();
    ASSERT_TRUE(core->is_leader());
  }

  // `voter_ids` grant every request until the replica leads or `timeout` expires. Returns the elapsed time.
  Duration run_election(const std::set<ReplicaId>& voter_ids, Duration timeout) {
    const TimePoint start_time = now;
    for (; !core->is_leader() && now < start_time + timeout; now += 10ms) {
      answer_votes(core->poll(now), voter_ids);
      sync_storage();
    }
    return now - start_time;
  }

  // The followers report `match_index` in response to the next heartbeat.
  void acknowledge_entries(const std::set<ReplicaId>& follower_ids, uint64_t match_index) {
    now += timeouts::kRaftHeartbeatInterval;
    for (const auto& [address, ticket, request] : core->poll(now).appends) {
      Append::Response response;
      *response.mutable_header() = make_header(ticket.follower_id);
      response.set_is_accepted(true);
      response.set_index(match_index);
      core->handle_append_result(ticket, follower_ids.contains(ticket.follower_id) ? &response : nullptr, now);
    }
    core->poll(now);
  }

  // Sends `entry_count` entries that follow the initial entry.
  Result<Append::Response> append_entries(uint64_t term, int entry_count, uint64_t commit_index = 0) {
    Append::Request request;
    *request.mutable_header() = ReplicaIdentity{0, 2}.make_header(1, term);
    request.set_previous_index(1);
    request.set_previous_term(1);
    request.set_commit_index(commit_index);
    for (int index = 0; index < entry_count; ++index) request.add_entries()->set_term(term);
    return core->handle_append_request(request, now);
  }

  Vote::Decision request_vote(uint64_t term, BootId boot_id) {
    Vote::Request request;
    *request.mutable_header() = ReplicaIdentity{0, 2}.make_header(1, term);
    request.set_boot_id(boot_id);
    request.set_last_index(1);
    request.set_last_term(1);
    return core->handle_vote_request(request, now).decision();
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.create_process("host");
  SimulatedKeyValueEngine engine;
  Membership membership;
  TimePoint now;
  std::set<ReplicaId> restarted_ids;
  std::set<ReplicaId> required_ids;
  std::set<ReplicaId> voted_ids;
  std::unique_ptr<RaftStorage> storage;
  std::optional<RaftCore> core;
};

// Figure 8 of the Raft paper.
TEST_F(RaftCoreTest, EntryOfAnEarlierTermCommitsOnlyWithOneOfTheCurrentTerm) {
  ASSERT_TRUE(append_entries(2, 1).is_ok());
  win_election();
  acknowledge_entries({2, 3, 4, 5}, 2);
  EXPECT_EQ(core->get_commit_index(), 0);
  acknowledge_entries({2, 3}, 3);
  EXPECT_EQ(core->get_commit_index(), 3);
}

TEST_F(RaftCoreTest, LeaderCountsItselfOnlyAfterItsSync) {
  win_election();
  const uint64_t index = core->get_leader()->append_entry({});
  acknowledge_entries({2, 3}, index);
  EXPECT_EQ(core->get_commit_index(), index - 1);
  sync_storage();
  core->poll(now);
  EXPECT_EQ(core->get_commit_index(), index);
}

TEST_F(RaftCoreTest, MembershipChangesOneAtATimeAfterACommitInTheTerm) {
  ASSERT_TRUE(append_entries(2, 0, /*commit_index=*/1).is_ok());
  win_election();
  proto::ChangeMembership::Request request;
  request.set_expected_membership_index(1);
  request.set_remove_replica_id(5);
  EXPECT_EQ(core->change_membership(request).get_code(), ErrorCode::kUnavailable);
  acknowledge_entries({2, 3}, 2);
  request.set_expected_membership_index(*core->change_membership(request));
  request.set_remove_replica_id(4);
  EXPECT_EQ(core->change_membership(request).get_code(), ErrorCode::kUnavailable);
}

// Learner 6 replaces voter 5. The parameter is the one of them that acknowledges the joint membership first.
class JointMembershipTest : public RaftCoreTest, public testing::WithParamInterface<ReplicaId> {};

INSTANTIATE_TEST_SUITE_P(Replicas, JointMembershipTest, testing::Values(5, 6));

TEST_P(JointMembershipTest, ItCommitsOnlyWithBothMajoritiesAndThenEnds) {
  win_election();
  acknowledge_entries({2, 3}, 2);
  proto::ChangeMembership::Request request;
  request.set_expected_membership_index(1);
  request.mutable_add_learner()->set_replica_id(6);
  request.mutable_add_learner()->set_address("peer:1");
  request.set_expected_membership_index(*core->change_membership(request));
  sync_storage();
  acknowledge_entries({2, 3, 6}, 3);
  request.mutable_replace_voter()->set_learner_id(6);
  request.mutable_replace_voter()->set_voter_id(5);
  ASSERT_EQ(*core->change_membership(request), 4);
  sync_storage();

  acknowledge_entries({2, GetParam()}, 4);
  EXPECT_EQ(core->get_commit_index(), 3);
  acknowledge_entries({5, 6}, 4);
  EXPECT_EQ(core->get_commit_index(), 4);
  EXPECT_FALSE(core->get_status().is_membership_committed());
  sync_storage();
  acknowledge_entries({2, 6}, 5);
  EXPECT_TRUE(core->get_status().is_membership_committed());
  EXPECT_EQ(core->get_status().members_size(), 5);
}

TEST_F(RaftCoreTest, RestartedFollowerCountsOnlyAfterOthersConfirmTheLeader) {
  win_election();
  acknowledge_entries({2}, 2);
  restarted_ids = {2};
  for (int tick = 0; tick < 20 && core->is_leader(); ++tick) acknowledge_entries({2, 3}, 2);
  EXPECT_EQ(core->get_commit_index(), 0);
  EXPECT_FALSE(core->is_leader());
}

TEST_F(RaftCoreTest, RestartVoidsEarlierAcknowledgements) {
  win_election();
  acknowledge_entries({2}, 2);
  restarted_ids = {2};
  for (int tick = 0; tick < 20; ++tick) acknowledge_entries({2, 3, 4}, 1);
  acknowledge_entries({3}, 2);
  EXPECT_EQ(core->get_commit_index(), 0);
  acknowledge_entries({2}, 2);
  EXPECT_EQ(core->get_commit_index(), 2);
}

// Voter 2 could have been rolled back, and have recovered under the old leader, before voter 3 voted.
TEST_F(RaftCoreTest, VotesCountOnlyIfTheyWereValidAtOneInstant) {
  answer_votes(win_pre_vote(), {2});
  answer_votes(core->poll(now += timeouts::kRaftHeartbeatInterval), {2});
  for (int tick = 0; tick < 3; ++tick) answer_votes(core->poll(now += timeouts::kRaftHeartbeatInterval), {3, 4});
  const Outbox requests = core->poll(now += timeouts::kRaftHeartbeatInterval);
  EXPECT_FALSE(core->is_leader());
  answer_votes(requests, {2});
  core->poll(now);
  EXPECT_TRUE(core->is_leader());
}

// It may have voted in a later term for a silent replica, and forgotten that.
TEST_F(RaftCoreTest, RestartedCandidateDoesNotCountItsOwnVote) {
  run_election({2, 3}, 40s);
  EXPECT_FALSE(core->is_leader());
  run_election({2, 3, 4}, 1s);
  EXPECT_TRUE(core->is_leader());
}

TEST_F(RaftCoreTest, RecoveringQuorumWaitsForSilentVoters) {
  restarted_ids = {2, 3};
  EXPECT_GE(run_election({2, 3}, 1s), timeouts::kVoteRecoveryDelay);
  EXPECT_TRUE(core->is_leader());
}

TEST_F(RaftCoreTest, ClockJumpsMakeNoVoterAbsent) {
  for (int jump = 0; jump < 100; ++jump) {
    now += 1h;
    run_election({2, 3}, 100ms);
  }
  EXPECT_FALSE(core->is_leader());
}

TEST_F(RaftCoreTest, ColdElectionNeedsAVoterThatASupporterRequires) {
  restarted_ids = {2, 3};
  required_ids = {5};
  run_election({2, 3}, 2min);
  EXPECT_FALSE(core->is_leader());
  run_election({2, 3, 5}, 1s);
  EXPECT_TRUE(core->is_leader());
}

TEST_F(RaftCoreTest, ASupporterObservesAVoterThatOnlyTheCandidatesLogLists) {
  Vote::Request request;
  *request.mutable_header() = ReplicaIdentity{0, 2}.make_header(1, 2);
  request.set_is_pre_vote(true);
  request.set_last_index(3);
  request.set_last_term(1);
  *request.mutable_membership() = membership;
  request.mutable_membership()->mutable_members(4)->set_replica_id(6);
  const auto run_for_two_minutes = [&](const std::set<ReplicaId>& answering_ids) {
    for (const TimePoint end_time = now + 2min; now < end_time; now += timeouts::kRaftHeartbeatInterval) {
      answer_votes(core->poll(now), answering_ids, Vote::REJECTED);
    }
  };
  EXPECT_THAT(core->handle_vote_request(request, now).required_voter_ids(), testing::ElementsAre(2, 3, 4, 6));
  run_for_two_minutes({2, 3, 6});
  EXPECT_THAT(core->handle_vote_request(request, now).required_voter_ids(), testing::ElementsAre(2, 3, 6));
  run_for_two_minutes({2, 3});
  EXPECT_THAT(core->handle_vote_request(request, now).required_voter_ids(), testing::ElementsAre(2, 3));
}

// Such a voter may have elected another candidate, together with a replica that was rolled back since.
TEST_F(RaftCoreTest, AfterAPowerCutASupporterRequiresTheVotersThatHaveVotedOrHaveAnEarlierTerm) {
  voted_ids = {5};
  restarted_ids = {2, 3, 4, 5};
  for (int tick = 0; tick < 2; ++tick) {
    answer_votes(core->poll(now += timeouts::kRaftHeartbeatInterval), restarted_ids, Vote::REJECTED);
  }
  Vote::Request request;
  *request.mutable_membership() = membership;
  request.mutable_header()->set_term(storage->get_term());
  EXPECT_THAT(core->handle_vote_request(request, now).required_voter_ids(), testing::ElementsAre(5));
  request.mutable_header()->set_term(storage->get_term() + 1);
  EXPECT_THAT(core->handle_vote_request(request, now).required_voter_ids(), testing::ElementsAre(2, 3, 4, 5));
}

TEST_F(RaftCoreTest, OneRejectionDefeatsARecoveringQuorum) {
  restarted_ids = {2, 3};
  for (int tick = 0; tick < 1000; ++tick) {
    const Outbox requests = core->poll(now += timeouts::kRaftHeartbeatInterval);
    answer_votes(requests, {2, 3, 4});
    const bool is_pre_vote = !requests.votes.empty() && requests.votes.front().request.is_pre_vote();
    answer_votes(requests, {5}, is_pre_vote ? Vote::GRANTED : Vote::REJECTED);
    sync_storage();
    ASSERT_FALSE(core->is_leader());
  }
  EXPECT_GT(storage->get_term(), 1);
}

TEST_F(RaftCoreTest, VoteIsForOneProcessAndIsNotRepeatedAfterARestart) {
  EXPECT_EQ(request_vote(2, /*boot_id=*/7), Vote::GRANTED);
  EXPECT_EQ(request_vote(2, /*boot_id=*/7), Vote::GRANTED);
  EXPECT_EQ(request_vote(2, /*boot_id=*/8), Vote::REJECTED);
  restart_replica();
  EXPECT_EQ(request_vote(2, /*boot_id=*/8), Vote::REJECTED);
  EXPECT_EQ(request_vote(3, /*boot_id=*/8), Vote::GRANTED);
}

TEST_F(RaftCoreTest, ConflictingSuffixIsReplacedUnlessItIsCommitted) {
  ASSERT_TRUE(append_entries(2, 3).is_ok());
  sync_storage();
  ASSERT_TRUE(append_entries(3, 1, /*commit_index=*/2)->is_accepted());
  EXPECT_EQ(storage->get_durable_point().last_index, 1);
  EXPECT_FALSE(append_entries(2, 3)->is_accepted());
  EXPECT_EQ(append_entries(4, 1).get_code(), ErrorCode::kCorruption);
  restart_replica();
  EXPECT_EQ(storage->get_last_index(), 2);
  EXPECT_EQ(storage->get_last_term(), 3);
}

TEST_F(RaftCoreTest, LoadRefusesALogWithAGapAndANewerFormat) {
  ASSERT_TRUE(append_entries(2, 3).is_ok());
  sync_storage();
  WriteBatch batch;
  batch.erase(std::string("l\0\0\0\0\0\0\0\2", 9));
  open_store()->write(batch);
  EXPECT_EQ(RaftStorage::load(open_store()).get_code(), ErrorCode::kCorruption);
  batch.put("v", std::string("\0\0\0\0\0\0\0\2", 8));
  open_store()->write(batch);
  EXPECT_EQ(RaftStorage::load(open_store()).get_code(), ErrorCode::kUnsupported);
}

TEST_F(RaftCoreTest, TermGapsAreListedInADamagedLogWhoseTermsDecrease) {
  std::vector<Entry> entries(4);
  entries[0].set_term(1 + kRecoveryTermGap);
  storage->write_entries(2, std::move(entries));
  const proto::RaftLogBase base = storage->describe_prefix(2);
  ASSERT_EQ(base.term_gaps_size(), 1);
  EXPECT_EQ(base.term_gaps(0).index(), 2);
  EXPECT_EQ(base.term_gaps(0).term(), 1 + kRecoveryTermGap);
}

}  // namespace
}  // namespace dcfs::raft
