#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "cluster/cluster_client.h"
#include "cluster/health/stall_detector.h"
#include "common/ids.h"
#include "metadata/leader/tables/late_session_tracker.h"
#include "metadata/leader/tables/relay_table.h"
#include "metadata/range.h"
#include "proto/metadata_state.pb.h"
#include "runtime/async/synchronization.h"

namespace dcfs::features {

// A shard logs the pauses that its clients announce.
inline constexpr Feature kLoggedPauses{4};

}  // namespace dcfs::features

namespace dcfs::metadata {

// An announced pause delays other clients no longer than a recall that makes no progress.
extern const Duration kMaxPauseDuration;
// After this silence, a session has missed a renewal.
extern const Duration kMinLateSilence;

// True for the order of a write lease under which a kernel may have stores to mapped pages. Its sequence is a multiple
// of 2^20, so the stored lease tells that to later leaders at every feature level.
bool is_mapping_order(const proto::LeaseOrder& order);

struct PendingRecall {
  proto::Recall recall;
  TimePoint time;
  TimePoint last_progress_time = time;  // Of the writes that the holder has to commit first.
  bool is_optional = false;             // No other session needs the lease, so it is never revoked for this recall.
  std::shared_ptr<bool> is_executed = nullptr;  // An answer with Recall.is_executed sets it.
};

using RevocationKey = std::pair<InodeId, proto::Revocation::Kind>;

struct Session {
  // True once the client has stopped using its leases. That may be the leader's fault, so it justifies no loss.
  bool is_expired() const { return get_time() >= expiry; }
  // Tells that the client may open the inode without another request.
  void record_exposure(InodeId inode_id);
  // `inode_ids` are those that the client had open at some time after it received `mark`.
  void record_open_inodes(const google::protobuf::RepeatedField<uint64_t>& inode_ids, uint64_t mark);
  // Takes the answer to the recall `sequence` from add_confirmation_request().
  void record_confirmation(uint64_t sequence);
  // An inode that was unlinked up to this log index is open only if it is in `open_inode_ids` or `exposures`.
  uint64_t get_known_orphan_mark() const { return std::max(orphan_mark, inherited_orphan_mark); }
  // True if the client may have opened the unlinked inode since it made its latest list.
  bool may_have_opened(InodeId inode_id, const proto::OrphanRecord& orphan) const;
  // True if the inode is in the client's latest list of open ones, or if this leader does not know that list.
  bool may_have_listed(InodeId inode_id) const;
  // Returns the client's latest list of open inodes, or a superset of it that an earlier leader has logged.
  std::vector<InodeId> get_listed_inodes() const;

  SessionId id = 0;
  std::string host_name;
  CredentialId credential_id = 0;
  FeatureLevel max_feature_level = kMaxFeatureLevel;  // As of its last renewal in this term.
  uint64_t opening_id = 0;
  uint64_t client_id = 0;  // 0 if neither its record nor a renewal has named one.
  TimePoint expiry;
  TimePoint last_renewal_time;               // When the leader finished with a renewal.
  std::optional<size_t> renewal_slot_index;  // In its SessionTable, unless it is irregular.
  uint32_t running_renewal_count = 0;
  bool was_silent_before_renewal = false;
  bool is_placeholder = false;
  bool is_closing = false;
  bool has_unfinished_closure = false;  // Its record is closing, and needs further commands.
  // While any of these is set, the next leader may not wait a whole term for this session, so it must not be renewed.
  bool is_recorded_as_late = false;
  bool is_dormant = false;
  bool is_becoming_dormant = false;
  // The time for which it has been silent since its last renewal, summed over all leaders and without their stalls.
  Duration absence{};
  Duration stored_absence{};
  Duration stored_page_invalidation_time{};
  TimePoint last_denial_time = TimePoint::min();  // When its credential was last seen expired or suspended.
  bool has_logged_late_exposures = false;         // See LateSessions::Unrenewed. No response may add to them.

  uint64_t revocation_count = 0;  // Of its read leases.
  std::map<RevocationKey, proto::Revocation> revocations;
  std::set<RevocationKey> proposed_revocations;  // It must not be renewed until they are applied.
  uint32_t renewal_block_count = 0;              // Of the tasks that wait for its expiry, to revoke its locks.
  size_t write_leased_file_count = 0;

  // From its renewals.
  std::optional<ServerId> relay_id;
  uint64_t orphan_mark = 0;
  std::vector<InodeId> open_inode_ids;
  StripeId first_pinned_stripe_id = 0;
  uint64_t write_progress_count = 0;
  TimePoint last_write_progress_time;
  Duration inherited_recall_stall{};  // From earlier leaders, until its writes progress.
  uint64_t renewal_number = 0;
  Duration page_invalidation_time{};
  TimePoint pause_end_time = TimePoint::min();  // Until then, its silence is announced.
  bool is_pause_logged = false;
  google::protobuf::Map<uint64_t, proto::RequestDeadline> request_deadlines;
  google::protobuf::RepeatedPtrField<proto::LockWaitChain> lock_wait_chains;

  // The requests whose call was cancelled, or lost its connection. They have no deadline until they are repeated.
  std::set<uint64_t> cancelled_request_ids;
  // The requests for write leases that were refused because the session was late. That happens once to each.
  std::set<uint64_t> postponed_request_ids;

  uint64_t last_sent_mark = 0;
  // By inode, `last_sent_mark` at the time. A list with a higher mark supersedes an exposure.
  std::map<InodeId, uint64_t> exposures;
  // The inodes up to this id count as exposed at `untracked_mark`.
  InodeId last_untracked_inode_id = 0;
  uint64_t untracked_mark = 0;
  uint64_t inherited_orphan_mark = 0;     // What an earlier leader has stored. The list of that time is in `exposures`.
  std::set<InodeId> unlisted_orphan_ids;  // It may open these, and their lists of holders omit it.

  std::map<uint64_t, PendingRecall> recalls;  // By the sequence of their order.
  Condition call_confirmed;
  Condition changed;  // A recall was added, a revocation was applied, or the session closed.
};

// The leader's view of the replicated sessions, and the source of lease orders.
class SessionTable {
 public:
  SessionTable(uint64_t term, const ClusterClient& cluster);

  // Adds or updates a session.
  void mirror(SessionId session_id, const proto::SessionRecord& record);
  // Adds a session of an earlier term. It may hold read leases from that term, unless it is dormant.
  void inherit(SessionId session_id, const proto::SessionRecord& record, const LateSessions& late_sessions);
  // `receipt_time` is that of the renewal.
  void extend(SessionId session_id, TimePoint receipt_time);
  void remove(SessionId session_id);
  // Call it for each request to transfer the leadership. Returns true if a session has missed a renewal and is not
  // dormant yet, unless the requests have been repeated for so long that all such sessions of the first are dormant.
  bool postpone_transfer();
  // Returns a random id that no open session has.
  SessionId make_session_id() const;
  // Returns 0 if no open session has `opening_id`.
  SessionId find_opened_session(uint64_t opening_id) const;
  // Returns null if the session is closed.
  std::shared_ptr<Session> find(SessionId session_id) const;
  Session& get(SessionId session_id) const { return *session_index_.at(session_id); }
  const std::map<SessionId, std::shared_ptr<Session>>& get_sessions() const { return sessions_; }
  // Returns at least the sessions that have missed a renewal, have a recall or an inherited stall, or are closing.
  // Periodic work visits only these. Each call invalidates the iterators of the result.
  const std::map<SessionId, std::shared_ptr<Session>>& collect_irregular_sessions();

  // No renewal could have arrived until now, which counts like a stall of the leader.
  void record_listener_outage() { stall_detector_.record_stall(); }
  // Call it periodically. While no placement group is writable, no holder can answer a recall of its write leases, so
  // that time does not count against it.
  void detect_write_outage();
  // The last time at which such a recall waited and no group was writable.
  TimePoint get_last_write_outage_time() const { return last_write_outage_time_; }
  // These count only the time for which the client is responsible: none from before the leader's own last stall, and
  // none that a renewal spent in the leader. Silence includes a part of that which earlier leaders have logged.
  Duration get_silence(const Session& session) const;
  Duration get_time_without_write_progress(const Session& session) const;
  // True if the session has been silent for a whole term, and so has expired as well.
  bool is_silent(const Session& session) const;
  // True after minutes of silence. The session then no longer keeps unlinked files from being purged.
  bool is_absent(const Session& session) const;
  // True while its credential is expired or suspended, and for as long after an extension as any client has to return.
  // Its client cannot renew it, so it keeps the listed inodes even if it is absent.
  bool awaits_credential(const Session& session) const;
  bool has_revoked_credential(const Session& session) const;
  // Call it at most once per `interval`.
  void advance_absences(Duration interval);
  // True if the session is silent, and its record lacks that or much of its absence.
  bool needs_suspension(const Session& session) const;
  // Returns the longest time for which a recall of the session's write leases has waited without progress.
  Duration get_write_recall_stall(const Session& session) const;
  // Returns the recalls that the client neither answers nor works on.
  std::vector<proto::Recall> list_overdue_recalls(const Session& session) const;

  // Delays the renewal of a session whose `expiry` is not near, so that many share one confirmation by a quorum.
  Task<> wait_for_renewal_batch(TimePoint expiry);
  void set_relay(Session& session, std::optional<ServerId> relay_id);
  // Wakes the session's poll for recalls, which may wait at its relay.
  void announce_recalls(Session& session);
  RelayTable& get_relays() { return relays_; }

  void acknowledge_term(SessionId session_id);
  // Waits until no read lease of an earlier term can be in use.
  Task<> wait_for_inherited_leases();
  // For a session that is still giving them up. It has as long as for a recall.
  void extend_inherited_leases();

  // Call it when a lease of the session is revoked. Its kernel can still have pages of that lease.
  void record_revocation(SessionId session_id);
  // Waits until no kernel of such a session, or of one that has not acknowledged this term, has pages of the file.
  Task<> wait_for_page_invalidations(InodeId inode_id, SessionId requester_id);

  proto::LeaseOrder make_order();
  // Returns an order for which is_mapping_order() is true.
  proto::LeaseOrder make_mapping_order();
  uint64_t get_last_sequence() const { return last_sequence_; }
  // Returns the sequence of the new recall.
  uint64_t add_recall(SessionId session_id, InodeId inode_id, std::optional<Range> write_range);
  // Adds a recall that keeps the leases, and returns its order.
  Order add_commit_request(SessionId session_id, InodeId inode_id);
  // Adds a recall that asks whether the call of `request_id` still waits, and returns its sequence.
  uint64_t add_confirmation_request(SessionId session_id, uint64_t request_id);

 private:
  struct RenewalSlot {
    TimePoint last_renewal_time;
    Session* session = nullptr;
  };
  struct PageInvalidation {
    TimePoint end_time;
    bool is_inherited = false;  // The acknowledgement of the term ends it.
  };

  void mark_irregular(Session& session);
  bool is_reversibly_denied(const Session& session) const;
  // No client can write while the manager's election waits, because the drives open only under a manager.
  TimePoint get_last_write_stall_end() const;
  Duration get_recall_stall(const Session& session, const PendingRecall& pending) const;

  uint64_t term_;
  const ClusterClient& cluster_;
  uint64_t last_sequence_ = 0;
  std::map<SessionId, std::shared_ptr<Session>> sessions_;
  std::unordered_map<SessionId, std::shared_ptr<Session>> session_index_;  // The same entries, for faster lookups.
  std::unordered_map<uint64_t, SessionId> ids_by_opening_id_;
  std::map<SessionId, std::shared_ptr<Session>> irregular_sessions_;
  // One for each other session. They are contiguous, because a visit of each Session costs several cache misses.
  std::vector<RenewalSlot> renewal_slots_;
  RelayTable relays_;
  // The inherited sessions that have not acknowledged the term. Those with a known expiry are only in the second.
  std::set<SessionId> unacknowledged_ids_;
  std::map<SessionId, TimePoint> late_session_expiries_;
  std::map<SessionId, PageInvalidation> page_invalidations_;
  const TimePoint start_time_ = get_time();
  TimePoint inherited_lease_expiry_;
  TimePoint renewal_batch_time_ = TimePoint::min();
  TimePoint last_transfer_request_time_ = TimePoint::min();
  TimePoint transfer_deadline_;
  TimePoint last_write_outage_time_ = TimePoint::min();
  uint64_t scanned_epoch_ = 0;  // Of the map for which `has_writable_group_` was computed.
  bool has_writable_group_ = true;
  Condition all_acknowledged_;
  StallDetector stall_detector_;
  const TimePoint initial_stall_end_ = stall_detector_.get_last_stall_end();
};

}  // namespace dcfs::metadata
