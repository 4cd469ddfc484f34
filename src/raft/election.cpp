#include "raft/election.h"

#include "common/timeouts.h"
#include "raft/membership.h"

namespace dcfs::raft {

void Election::record_vote(ReplicaId voter_id, const proto::RaftResponseHeader& header, Vote::Decision decision,
                           TimePoint send_time, TimePoint now) {
  if (!is_voter(membership_, voter_id)) return;
  const auto [position, is_first] = ballots_.try_emplace(voter_id);
  Ballot& ballot = position->second;
  if (!is_first && send_time < ballot.send_time) return;
  if (header.is_recovering() && header.boot_id() != ballot.header.boot_id())
    veto_deadline_ = now + timeouts::kVoteRecoveryDelay;
  ballot = {header, decision, send_time};
  silent_voters_.erase(voter_id);
}

void Election::record_listener_probe(ReplicaId voter_id, bool is_prompt, TimePoint deadline) {
  constexpr int kLateProbeWeight = 4;
  if (ballots_.contains(voter_id)) return;
  SilentVoter& voter = silent_voters_[voter_id];
  voter.probe_score += is_prompt ? 1 : -kLateProbeWeight;
  if (voter.probe_score <= 0) {
    voter.deadline = TimePoint::min();
  } else if (is_prompt) {
    voter.deadline = deadline;
  }
}

bool Election::is_supporting(ReplicaId voter_id, const Ballot& ballot) const {
  const bool is_rolled_back = ballot.header.is_recovering() && detector_.is_behind(voter_id, ballot.header.counter());
  return ballot.decision == Vote::GRANTED && !is_rolled_back;
}

Election::Outcome Election::get_outcome(TimePoint now) const {
  size_t vote_count = 0;
  size_t recovering_vote_count = 0;
  bool has_rejection = false;
  for (const auto& [voter_id, ballot] : ballots_) {
    has_rejection |= ballot.decision == Vote::REJECTED;
    if (!is_supporting(voter_id, ballot) || now - ballot.send_time > timeouts::kVoteLifetime) continue;
    ++vote_count;
    if (ballot.header.is_recovering() || ballot.send_time < recovery_time_) ++recovering_vote_count;
  }
  const size_t quorum_size = get_quorum_size(membership_);
  if (vote_count - recovering_vote_count >= quorum_size) return Outcome::kWon;
  if (has_rejection && ballots_.size() >= quorum_size) return Outcome::kContested;
  if (vote_count < quorum_size) return Outcome::kUndecided;
  const bool can_be_vetoed =
      (ballots_.size() < count_voters(membership_) && now < veto_deadline_) ||
      std::ranges::any_of(silent_voters_, [&](const auto& entry) { return now < entry.second.deadline; });
  return can_be_vetoed && !is_pre_vote() ? Outcome::kAwaitingVetoes : Outcome::kWonWithRecoveringVoters;
}

std::set<BootId> Election::list_supporters() const {
  std::set<BootId> boot_ids;
  for (const auto& [voter_id, ballot] : ballots_) {
    if (is_supporting(voter_id, ballot)) boot_ids.insert(ballot.header.boot_id());
  }
  return boot_ids;
}

}  // namespace dcfs::raft
