#pragma once

#include <random>

#include "raft/core/election.h"
#include "raft/core/leader.h"
#include "raft/core/log_position.h"
#include "raft/core/vote_latency.h"

namespace dcfs::raft {

// The Raft protocol of one replica, as a state machine that neither waits nor communicates. The driver passes in
// messages and the time, calls poll() after every input and sync and at get_deadline(), and sends what it returns.
//
// Every replica starts out recovering, because its disk may be old or empty. docs/design/raft.md has the rules.
class RaftCore {
 public:
  RaftCore(ReplicaIdentity identity, RaftStorage& storage, uint64_t seed, TimePoint now,
           const AbsenceTimeouts& absence_timeouts = {});

  Outbox poll(TimePoint now);
  TimePoint get_deadline() const;

  // A granted vote may be sent once the term is durable.
  Vote::Response handle_vote_request(const Vote::Request& request, TimePoint now);
  void record_vote_round_trip(ReplicaId voter_id, Duration round_trip);
  void handle_vote_response(const VoteTicket& ticket, Vote::Response response, TimePoint now);
  void handle_listener_probe(const VoteTicket& ticket, VoterMonitor::ProbeResult result) {
    monitor_.record_probe(ticket, result);
  }
  // The response may be sent once the term and the entries of `request` are durable.
  Result<Append::Response> handle_append_request(Append::Request request, TimePoint now);
  // `response` is null if the call failed.
  void handle_append_result(const AppendTicket& ticket, const Append::Response* response, TimePoint now);
  // Stops the store if the leader's snapshot with `base` lacks entries that this replica holds as committed.
  Status check_snapshot(const proto::RaftLogBase& base);
  // Follows the sender of `header`, unless its term is outdated.
  bool accept_leader(const proto::RaftRequestHeader& header, TimePoint now);

  // Returns null unless this replica leads.
  Leader* get_leader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* get_leader() const { return leader_ ? &*leader_ : nullptr; }
  bool is_leader() const { return leader_.has_value(); }
  uint64_t get_commit_index() const { return std::max(commit_index_, storage_.get_applied_index()); }
  // True once a leader has turned out to lack an entry that this replica holds as committed. The store has then
  // stopped.
  bool has_diverged() const { return has_diverged_; }
  // 0 if it is unknown.
  ReplicaId get_leader_id() const { return leader_id_; }
  // Set them before a poll at or after the deadline.
  void set_thread_times(ThreadTimes times) { thread_times_ = times; }
  // While it is set, this replica does not count its own vote or its own log. See MemberAddresses::is_unconfirmed.
  void set_has_unconfirmed_address(bool value) { has_unconfirmed_address_ = value; }
  // A leader serves only once it has applied its log. So while this is set, the replica leaves the leadership to
  // others.
  void set_has_apply_backlog(bool value) { has_apply_backlog_ = value; }
  // The mark on the server's data drives. While it is unknown, a recovering replica's vote does not count.
  void set_stored_commit_mark(std::optional<CommitMark> mark) { stored_commit_mark_ = mark; }
  bool is_behind_commit_mark() const;
  bool has_lost_state() const;
  // A suspended replica does not campaign, and rejects every candidate. The driver must pass it no entries.
  void set_suspended(bool is_suspended, TimePoint now);
  bool is_suspended() const { return is_suspended_; }
  // Returns the mark to store, unless a compaction or a snapshot is ahead of the last sync.
  std::optional<CommitMark> find_durable_commit_mark() const;
  // Leaves `leader_address` empty.
  proto::GetRaftStatus::Response get_status() const;

  // These two require a leader. The first returns the index of the entry that it appended.
  Result<uint64_t> change_membership(const proto::ChangeMembership::Request& request);
  Status transfer_leadership(ReplicaId replica_id, TimePoint now);

 private:
  Duration choose_duration(Duration minimum, Duration maximum);
  // Returns 0 unless all voters answer so late that an election could not finish within its ordinary timeout.
  Duration get_congested_round_trip() const;
  TimePoint get_election_deadline() const;
  void reset_election_timer(TimePoint now);
  void shorten_election_timer(TimePoint now);
  void handle_election_timeout(TimePoint now);
  void advance_term(uint64_t term, TimePoint now);
  void become_follower(TimePoint now);
  void resign_leadership(TimePoint now);
  proto::RaftResponseHeader make_response_header() const;

  bool awaits_commit_mark() const { return is_recovering_ && !stored_commit_mark_; }
  bool contradicts_committed_log(uint64_t index, uint64_t term) const;
  void record_divergence();
  bool can_campaign() const;
  bool has_live_leader(TimePoint now) const;
  bool has_better_log(const Vote::Request& request) const;
  void add_missing_entries(const Vote::Request& request, Vote::Response& response) const;
  bool try_append_missing_entries(const Vote::Response& response, TimePoint now);
  Vote::Decision decide_vote(const Vote::Request& request, TimePoint now);
  void start_election(Election::Kind kind, TimePoint now, uint64_t min_term = 0);
  bool is_probing() const { return election_ && election_->get_kind() == Election::Kind::kProbe; }
  bool is_monitoring_voters() const;
  void record_own_vote();
  void start_probe(Duration timeout, TimePoint now);
  void poll_probe(TimePoint now, Outbox& outbox);
  void poll_election(TimePoint now);
  void finish_election(bool is_cold, TimePoint now);
  std::vector<proto::RaftMember> list_vote_destinations(bool is_pre_vote) const;
  void request_votes(TimePoint now, Outbox& outbox);
  void become_leader(std::set<BootId> confirmed_boot_ids, TimePoint now);
  uint64_t get_membership_barrier() const;
  void poll_leader(TimePoint now, Outbox& outbox);

  Status append_new_entries(Append::Request& request);
  uint64_t find_retry_index(uint64_t rejected_index) const;

  ReplicaIdentity identity_;
  RaftStorage& storage_;
  std::mt19937_64 random_;
  ThreadTimes thread_times_;
  BootId boot_id_;
  RollbackDetector detector_;
  VoterMonitor monitor_;
  bool is_recovering_ = true;
  std::optional<CommitMark> stored_commit_mark_ = CommitMark();
  uint64_t commit_index_;
  bool has_diverged_ = false;
  bool is_suspended_ = false;
  bool has_unconfirmed_address_ = false;
  bool has_apply_backlog_ = false;

  // The candidate process that has this term's vote. Our own id also stands for a vote that is unknown or pointless.
  std::optional<BootId> voted_boot_id_;
  ReplicaId leader_id_ = 0;
  TimePoint leader_contact_time_;
  bool may_postpone_election_ = false;           // Once after each contact.
  TimePoint yield_end_time_ = TimePoint::min();  // Until then, a former leader stops after the pre-vote.
  VoteLatency vote_latency_;
  TimePoint election_deadline_;
  TimePoint probe_deadline_;
  TimePoint next_tick_time_;  // Of a leader's heartbeats, or of a candidate's repeated requests.

  std::optional<Election> election_;
  uint64_t election_id_ = 0;
  std::optional<Leader> leader_;
  std::vector<ReplicaId> slow_leader_ids_;  // From the last leader that asked this replica to campaign.
  ReplicaId transfer_target_id_ = 0;
  TimePoint transfer_deadline_ = TimePoint::min();
};

}  // namespace dcfs::raft
