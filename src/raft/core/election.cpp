#include "raft/core/election.h"

#include "raft/core/membership.h"

namespace dcfs::raft {

void Election::record_own_vote(const proto::RaftResponseHeader& header) {
  ballots_[candidate_id_] = {.header = header, .decision = Vote::GRANTED, .last_round = UINT64_MAX};
}

void Election::record_vote(const VoteTicket& ticket, const Vote::Response& response) {
  Ballot& ballot = ballots_[ticket.voter_id];
  if (ticket.round < ballot.last_round) return;
  const bool is_repeated =
      response.header().boot_id() == ballot.header.boot_id() && response.decision() == ballot.decision;
  ballot = {.header = response.header(),
            .decision = response.decision(),
            .required_voter_ids = {response.required_voter_ids().begin(), response.required_voter_ids().end()},
            .first_round = is_repeated ? ballot.first_round : monitor_.get_round() + 1,
            .last_round = ticket.round};
}

Election::VoterIds Election::list_supporters(std::optional<uint64_t> round) const {
  VoterIds supporters;
  for (const auto& [voter_id, ballot] : ballots_) {
    if (ballot.decision != Vote::GRANTED || monitor_.is_absent(membership_, voter_id)) continue;
    if (!round || (ballot.first_round <= *round && *round <= ballot.last_round)) supporters.insert(voter_id);
  }
  return supporters;
}

Election::Outcome Election::apply_election_rule(const VoterIds& supporters) const {
  const auto is_recovered_supporter = [&](ReplicaId id) {
    return supporters.contains(id) && !ballots_.at(id).header.is_recovering();
  };
  if (has_quorum(membership_, is_recovered_supporter)) return Outcome::kWon;
  if (kind_ != Kind::kPreVote && kind_ != Kind::kColdVote) return Outcome::kUndecided;

  VoterIds agreeing_ids = supporters;
  for (const ReplicaId voter_id : list_other_voters(membership_, candidate_id_)) {
    if (supporters.contains(voter_id)) continue;
    if (!monitor_.is_absent(membership_, voter_id)) return Outcome::kUndecided;
    std::erase_if(agreeing_ids,
                  [&](ReplicaId id) { return std::ranges::count(ballots_.at(id).required_voter_ids, voter_id) > 0; });
  }
  const bool has_won = has_quorum(membership_, [&](ReplicaId id) { return agreeing_ids.contains(id); });
  return has_won ? Outcome::kWonCold : Outcome::kUndecided;
}

// A voter can be rolled back after its vote, and recover under an earlier leader before the next voter has seen this
// term. Votes therefore count together only if all of them were valid at one instant.
std::optional<Election::VoterIds> Election::find_winning_supporters() const {
  for (const auto& [voter_id, ballot] : ballots_) {
    VoterIds supporters = list_supporters(is_pre_vote() ? std::nullopt : std::optional(ballot.last_round));
    if (apply_election_rule(supporters) != Outcome::kUndecided) return supporters;
  }
  return std::nullopt;
}

Election::Outcome Election::get_outcome() const {
  if (const auto supporters = find_winning_supporters()) return apply_election_rule(*supporters);
  const VoterIds supporters = list_supporters(std::nullopt);
  if (apply_election_rule(supporters) != Outcome::kUndecided) return Outcome::kUnconfirmed;
  if (!has_quorum(membership_, [&](ReplicaId id) { return ballots_.contains(id); })) return Outcome::kUndecided;

  bool has_pending_voter = false;
  for (const ReplicaId voter_id : list_other_voters(membership_, candidate_id_)) {
    if (supporters.contains(voter_id) || monitor_.is_absent(membership_, voter_id)) continue;
    if (ballots_.contains(voter_id) && ballots_.at(voter_id).decision == Vote::REJECTED) return Outcome::kContested;
    has_pending_voter = true;
  }
  const bool has_support = has_quorum(membership_, [&](ReplicaId id) { return supporters.contains(id); });
  return has_pending_voter && has_support ? Outcome::kAwaitingVoters : Outcome::kUndecided;
}

std::set<BootId> Election::list_cold_supporters() const {
  std::set<BootId> boot_ids;
  for (const ReplicaId id : find_winning_supporters().value_or(VoterIds())) {
    boot_ids.insert(ballots_.at(id).header.boot_id());
  }
  return boot_ids;
}

}  // namespace dcfs::raft
