#pragma once

#include <map>
#include <set>

#include "raft/core/rollback_detector.h"
#include "raft/core/slowness_detector.h"

namespace dcfs::raft {

// The state of a replica for one term as leader: replication, the commit rule, confirmation rounds, and the recovery
// of restarted followers.
class Leader {
 public:
  // Appends the first entry of the term. The election has already confirmed this leader for `confirmed_boot_ids`.
  Leader(ReplicaIdentity identity, RaftStorage& storage, RollbackDetector& detector,
         std::set<BootId> confirmed_boot_ids, SlownessDetector slowness);

  // Returns the index of the new entry.
  uint64_t append_entry(Entry entry);
  uint64_t get_first_index() const { return first_index_; }
  // Returns 0 until the first entry of the term is committed.
  uint64_t get_commit_index() const;

  // A round is confirmed once a quorum has accepted a request that was sent after start_round returned it.
  uint64_t start_round() { return ++round_; }
  uint64_t get_confirmed_round() const { return confirmed_round_; }

  // Call it every timeouts::kRaftHeartbeatInterval. Returns false once no quorum has responded for an election timeout.
  bool tick(TimePoint now, ThreadTimes times);
  // Keeps a new leader from resigning before the first responses can have arrived.
  void expect_round_trip(Duration round_trip);
  void collect_requests(uint64_t commit_index, Outbox& outbox);
  // Asks `follower_id` to campaign, if it has been sent the whole log. Returns whether it did.
  bool send_transfer(ReplicaId follower_id, uint64_t commit_index, Outbox& outbox);
  // Asks a voter to campaign if a quorum answers it promptly.
  void offer_leadership(ReplicaId follower_id, uint64_t commit_index, Outbox& outbox);

  // `response` is null if the call failed.
  void handle_append_result(const AppendTicket& ticket, const Append::Response* response, TimePoint now);
  void record_snapshot_progress(ReplicaId follower_id, uint64_t byte_count);
  void handle_snapshot_result(ReplicaId follower_id, bool is_installed);

  // Whether the member responds, has recovered and holds everything that was committed a moment ago.
  bool is_current(ReplicaId replica_id) const;
  // Whether the member has neither been current nor stored anything more for many election timeouts.
  bool is_stalled(ReplicaId replica_id) const;
  // As in the last response of a follower that is still current.
  bool has_apply_backlog(ReplicaId follower_id) const;
  // Whether a quorum of followers has been unable to call this leader for longer than an election timeout.
  bool has_listener_outage() const;
  // Whether the follower has lately answered, or synced its log, much later than a quorum.
  bool is_lagging(ReplicaId replica_id) const;
  void set_has_unconfirmed_address(bool value) { has_unconfirmed_address_ = value; }
  void set_handover_cost(Duration cost) { slowness_.set_handover_cost(cost); }
  bool is_too_slow() const { return slowness_.is_too_slow(); }
  // Returns the voter to hand over to, if this leader is slow or is no longer a voter.
  std::optional<ReplicaId> choose_successor() const;
  // Returns a voter that could serve at once.
  std::optional<ReplicaId> choose_follower_without_backlog() const;
  // Whether the followers that answered recently form a quorum without this replica.
  bool has_quorum_without_leader() const;
  // Responsive followers still need the entries after this index, except for those that are too far behind.
  uint64_t get_needed_index(const RaftOptions& options) const;

 private:
  enum class Mode : uint8_t { kProbing, kReplicating, kSnapshotNeeded, kSendingSnapshot };
  enum class Recovery : uint8_t {
    kDelayed,     // Counts for nothing. Waits for timeouts::kVoteRecoveryDelay, or for the follower's first response.
    kConfirming,  // Counts for nothing. Waits for a round that the other voters confirm.
    kCatchingUp,  // Knows the current term, so it confirms rounds. Waits for the log up to recovery_index.
    kComplete,
  };

  struct Follower {
    Mode mode = Mode::kProbing;
    uint64_t next_index = 0;
    uint64_t match_index = 0;
    uint64_t snapshot_bytes = 0;  // Received in its latest snapshot. 0 once it is current.

    uint64_t sent_sequence = 0;
    uint64_t received_sequence = 0;
    uint64_t probe_sequence = 0;  // Requests up to this one predate the last change of next_index by a probe.
    uint64_t sent_round = 0;
    uint64_t confirmed_round = 0;
    int lag_score = 0;  // Rises in each tick in which the follower lags, and falls slowly in the others.
    std::optional<Duration> tick_latency;  // Of its answer to the latest tick.
    int high_latency_tick_count = 0;       // In a row, compared with a quorum.
    uint64_t offer_count = 0;
    int appends_in_flight = 0;
    int heartbeats_in_flight = 0;
    int silent_tick_count = 0;
    int stalled_tick_count = 0;
    bool cannot_call_leader = false;
    bool has_apply_backlog = false;
    bool has_unconfirmed_address = false;
    bool is_heartbeat_due = true;
    bool has_failed = false;  // Limits requests to one per tick.

    BootId boot_id = 0;
    Recovery recovery = Recovery::kDelayed;
    TimePoint recovery_time = TimePoint::max();
    uint64_t recovery_round = 0;
    uint64_t recovery_index = 0;
  };

  void update_followers();
  // Returns the highest value that a quorum of voters has reached.
  uint64_t get_quorum_value(uint64_t own_value, uint64_t (*get_value)(const Follower&)) const;
  bool has_follower_quorum(bool (*is_included)(const Follower&)) const;
  void update_confirmed_round();
  bool is_unreachable() const;
  // Returns the time that a quorum took to answer the latest tick, or one heartbeat interval if it has not.
  Duration get_quorum_latency() const;
  void measure_lag(TimePoint now, ThreadTimes times);

  void collect_follower_requests(const proto::RaftMember& member, uint64_t commit_index, Outbox& outbox);
  Append::Request& add_request(const proto::RaftMember& member, uint64_t commit_index, bool has_entries,
                               Outbox& outbox);
  bool add_entries(Follower& follower, Append::Request& request) const;

  void handle_new_boot(Follower& follower, BootId boot_id, TimePoint now);
  void update_position(Follower& follower, const AppendTicket& ticket, const Append::Response& response) const;
  static void start_probing(Follower& follower, uint64_t next_index);
  static bool is_responsive(const Follower& follower);

  ReplicaIdentity identity_;
  RaftStorage& storage_;
  RollbackDetector& detector_;
  std::set<BootId> confirmed_boot_ids_;
  uint64_t first_index_;
  std::map<ReplicaId, Follower> followers_;
  uint64_t round_ = 1;
  uint64_t confirmed_round_ = 0;
  int unconfirmed_tick_count_ = 0;
  int unreachable_tick_count_ = 0;
  TimePoint last_tick_time_;
  uint64_t last_tick_round_ = 0;
  uint64_t last_tick_confirmed_round_ = 0;
  uint64_t last_tick_index_ = 0;
  bool has_unconfirmed_address_ = false;
  bool is_quorum_late_ = false;  // At the last tick.
  SlownessDetector slowness_;
  std::deque<uint64_t> recent_commit_indexes_;  // One per tick, oldest first.
};

}  // namespace dcfs::raft
