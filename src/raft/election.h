#pragma once

#include <map>
#include <set>

#include "raft/rollback_detector.h"

namespace dcfs::raft {

// Counts the votes of one election or pre-vote.
//
// A quorum of voters that are not recovering wins at once. A quorum that needs recovering voters wins only if no
// reachable voter rejects: with at most two voters rolled back or unreachable, one of the three that hold a committed
// entry is then consulted, and rejects a candidate that lacks it.
class Election {
 public:
  // A probe is a pre-vote beside a slow leader. It asks only whether a quorum answers this replica promptly.
  enum class Kind : uint8_t { kProbe, kPreVote, kVote, kTransfer };
  enum class Outcome : uint8_t {
    kUndecided,
    kContested,       // A quorum has responded, but a rejection prevents a win.
    kAwaitingVetoes,  // Wins with recovering voters unless a silent voter rejects in time.
    kWon,
    kWonWithRecoveringVoters,
  };

  // Winning ends the candidate's own recovery, so votes requested before `recovery_time`, when those that it may have
  // forgotten expire, count like the votes of recovering voters.
  Election(Kind kind, Membership membership, const RollbackDetector& detector, TimePoint recovery_time)
      : kind_(kind), membership_(std::move(membership)), detector_(detector), recovery_time_(recovery_time) {}

  Kind get_kind() const { return kind_; }
  bool is_pre_vote() const { return kind_ <= Kind::kPreVote; }
  // `send_time` is when the request was sent.
  void record_vote(ReplicaId voter_id, const proto::RaftResponseHeader& header, Vote::Decision decision,
                   TimePoint send_time, TimePoint now);
  // Records a probe of the server of a voter that has not answered. While nearly all of them are prompt, the process
  // and not the network is slow, and the election waits for that voter until `deadline`.
  void record_listener_probe(ReplicaId voter_id, bool is_prompt, TimePoint deadline);
  Outcome get_outcome(TimePoint now) const;
  // The boot ids of the voters whose votes count.
  std::set<BootId> list_supporters() const;

 private:
  struct Ballot {
    proto::RaftResponseHeader header;
    Vote::Decision decision = Vote::ABSTAINED;
    TimePoint send_time;
  };

  struct SilentVoter {
    int probe_score = 0;
    TimePoint deadline;
  };

  bool is_supporting(ReplicaId voter_id, const Ballot& ballot) const;

  Kind kind_;
  Membership membership_;
  const RollbackDetector& detector_;
  TimePoint recovery_time_;
  std::map<ReplicaId, Ballot> ballots_;
  TimePoint veto_deadline_ = TimePoint::min();
  std::map<ReplicaId, SilentVoter> silent_voters_;
};

}  // namespace dcfs::raft
