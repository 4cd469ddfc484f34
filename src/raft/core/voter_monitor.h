#pragma once

#include <map>

#include "raft/core/protocol.h"
#include "raft/core/raft_options.h"

namespace dcfs::raft {

// What a replica without a leader has learned about the other voters from its own vote requests. It decides which
// voters a cold election may omit. docs/design/raft.md has the table of states.
//
// Absence is measured in consecutive round trips to a quorum, at most one for each heartbeat interval, and never in
// elapsed time. A replica that is paused or isolated therefore declares no other voter absent.
class VoterMonitor {
 public:
  // The result of connecting to the server of a voter that has not answered.
  enum class ProbeResult : uint8_t {
    kListening,  // The process is paused, starting or waiting for its disk.
    kTimeout,
    kStopped,  // The server refuses connections, or does not have the replica.
  };

  VoterMonitor(ReplicaId own_id, const AbsenceTimeouts& absence_timeouts)
      : own_id_(own_id), absence_timeouts_(absence_timeouts) {}

  // Discards all observations. Call it whenever the replica has a leader.
  void reset(bool is_recovering);
  // Returns the number of a new round of vote requests.
  uint64_t start_round() { return ++round_; }
  uint64_t get_round() const { return round_; }
  // Adds the voters of a candidate with a better log to those that this replica observes.
  void record_better_candidate(const Vote::Request& request);
  // Has no members without such a candidate.
  const Membership& get_candidate_membership() const { return best_request_.membership(); }
  // Call it while the replica sends vote requests, at get_deadline() at the latest.
  void count_round_trip(const Membership& membership, TimePoint now);
  TimePoint get_deadline() const { return next_count_time_; }

  void record_response(const VoteTicket& ticket, const Vote::Response& response);
  // Records a vote request of the voter, which an overloaded server can send long before it answers one.
  void record_request(ReplicaId voter_id, bool has_better_log);
  bool should_send_request(ReplicaId voter_id) const;
  bool should_probe(ReplicaId voter_id) const;
  void record_probe(const VoteTicket& ticket, ProbeResult result);

  // Includes this replica.
  bool has_recovering_voter() const;
  bool has_quorum_contact() const;
  bool is_absent(const Membership& membership, ReplicaId voter_id) const;
  // Whether a cold election has outlasted the absence timeout of a failed voter.
  bool is_wait_prolonged() const;
  // Returns the value of Vote::Response::required_voter_ids for this replica's vote on `request`.
  std::vector<ReplicaId> list_required_voters(const Vote::Request& request) const;

 private:
  struct Voter {
    BootId boot_id = 0;
    uint64_t term = 0;
    uint64_t answered_round = 0;
    int64_t missed_count = 0;         // The round trips since its last vote or rejection.
    int64_t total_missed_count = 0;   // The round trips that it has missed since it last reported a better log.
    int64_t listening_end_count = 0;  // The `missed_count` at which its last prompt probe expires.
    int probe_score = 0;
    bool is_recovering = false;
    bool has_voted = false;
    bool is_stopped = false;
    bool may_have_better_log = true;
    bool has_waived_wait = false;  // A request since its last response has shown that its log is not better.

    // Only a voter that could reject the candidate justifies AbsenceTimeouts::listening_voter.
    bool is_listening() const { return may_have_better_log && !has_waived_wait && missed_count < listening_end_count; }
  };

  Voter get_voter(ReplicaId voter_id) const;
  // A restart or a refusal proves a failure. Silence does not.
  bool has_failed(ReplicaId voter_id) const;
  bool has_quorum_failed(const Membership& membership) const;

  ReplicaId own_id_;
  AbsenceTimeouts absence_timeouts_;
  bool is_recovering_ = true;
  std::map<ReplicaId, Voter> voters_;
  Vote::Request best_request_;
  uint64_t round_ = 0;
  uint64_t first_round_ = 1;         // Earlier rounds predate the last reset().
  uint64_t pending_round_ = 1;       // The next round trip ends when a quorum has answered this round.
  int64_t count_since_restart_ = 0;  // The round trips since a restarted voter first answered.
  int intervals_without_quorum_ = 0;
  TimePoint next_count_time_ = TimePoint::min();
};

}  // namespace dcfs::raft
