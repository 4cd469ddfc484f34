#pragma once

#include <map>
#include <optional>
#include <set>

#include "raft/core/voter_monitor.h"

namespace dcfs::raft {

// Counts the votes of one election or pre-vote, by the election rule of docs/design/raft.md.
class Election {
 public:
  enum class Kind : uint8_t {
    kProbe,  // A pre-vote beside a slow leader. It asks only whether a quorum answers this replica promptly.
    kPreVote,
    kVote,
    kColdVote,  // Follows a pre-vote that needed recovering voters.
    kTransfer,
  };
  enum class Outcome : uint8_t {
    kUndecided,
    kContested,       // A quorum has responded, but a rejection prevents a win.
    kAwaitingVoters,  // A cold election has a quorum, and waits until each other voter has answered or is absent.
    kUnconfirmed,     // The votes suffice once the voters have repeated them.
    kWon,
    kWonCold,
  };

  Election(Kind kind, ReplicaId candidate_id, Membership membership, const VoterMonitor& monitor)
      : kind_(kind), candidate_id_(candidate_id), membership_(std::move(membership)), monitor_(monitor) {}

  Kind get_kind() const { return kind_; }
  bool is_pre_vote() const { return kind_ <= Kind::kPreVote; }
  void record_own_vote(const proto::RaftResponseHeader& header);
  void record_vote(const VoteTicket& ticket, const Vote::Response& response);
  Outcome get_outcome() const;
  // Returns true on its first call only.
  bool try_start_confirmation() { return !std::exchange(is_confirming_, true); }
  // Returns the boot ids of the voters that decided the outcome kWonCold.
  std::set<BootId> list_cold_supporters() const;

 private:
  struct Ballot {
    proto::RaftResponseHeader header;
    Vote::Decision decision = Vote::ABSTAINED;
    std::vector<ReplicaId> required_voter_ids;
    // The voter's process had made `decision` at the start of each round in [first_round, last_round].
    uint64_t first_round = 0;
    uint64_t last_round = 0;
  };
  using VoterIds = std::set<ReplicaId>;

  // With `round`, returns only the voters whose votes were all valid at its start.
  VoterIds list_supporters(std::optional<uint64_t> round) const;
  // Returns kWon, kWonCold or kUndecided.
  Outcome apply_election_rule(const VoterIds& supporters) const;
  std::optional<VoterIds> find_winning_supporters() const;

  Kind kind_;
  ReplicaId candidate_id_;
  Membership membership_;
  const VoterMonitor& monitor_;
  std::map<ReplicaId, Ballot> ballots_;
  bool is_confirming_ = false;
};

}  // namespace dcfs::raft
