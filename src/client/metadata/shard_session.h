#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/metadata/pending_requests.h"
#include "cluster/cluster_client.h"
#include "cluster/health/stall_detector.h"
#include "common/inode_number.h"
#include "proto/metadata.pb.h"

namespace dcfs::client {

class RestartLog;

// How long an operation waits for a shard that does not answer.
extern const Duration kOperationTimeout;
// For background work, which ends with an answer or with the session.
inline constexpr Duration kNoTimeout = 24h * 365;

bool is_ordered_before(const proto::LeaseOrder& left, const proto::LeaseOrder& right);
// True if a request that failed with `code` may have been executed, or may still be.
bool is_outcome_unknown(ErrorCode code);

// The state that depends on a session.
class SessionObserver {
 public:
  virtual ~SessionObserver() = default;

  // Must lead to ShardSession::release_lease(recall), unless the session is fenced first.
  virtual void handle_recall(const proto::Recall& recall) = 0;
  virtual void drop_read_leases(ShardId shard) = 0;
  // The write leases or the locks on one inode are lost. Called before the session becomes valid again.
  virtual void handle_revocation(const proto::Revocation& revocation) = 0;
  // All write leases and locks are lost. Called from the session's own task, before the next session opens.
  virtual void handle_fencing(ShardId shard) = 0;
  // In ascending order.
  virtual std::vector<InodeId> list_open_inodes(ShardId shard) const = 0;
  virtual std::vector<proto::LockWaitChain> list_lock_wait_chains(ShardId /*shard*/) const { return {}; }
  // Returns the start of the earliest lookup whose result may be about to be opened, or TimePoint::max().
  virtual TimePoint get_earliest_lookup_time() const { return TimePoint::max(); }
  // False if a revocation could cost the client nothing.
  virtual bool has_locks_or_writers(ShardId /*shard*/) const { return true; }
  virtual bool watches_sizes() const { return false; }
  virtual bool squashes_root() const { return false; }
  // For the statistics of each query and mutation. `subject` is an inode of the response, or null.
  virtual void record_call(std::string_view /*method_name*/, Duration /*latency*/, bool /*is_unanswered*/,
                           const proto::Attributes* /*subject*/) {}
  virtual uint64_t get_client_id() const { return 0; }
  // Sets `executed_inode_ids` and `page_invalidation_seconds`.
  virtual void describe_kernel_state(ShardId /*shard*/, proto::RenewSession::Request& /*renewal*/) {}
  // Increases while the client's writes to the drives advance.
  virtual uint64_t get_write_progress_count() const = 0;
  // True while the write-backs and calls that a recall waits for may be queued behind the writes of other files.
  virtual bool has_queued_writes() const { return false; }
  // Waits until no operation in progress relies on a read lease from before `term`.
  virtual Task<> wait_for_lease_users(ShardId shard, uint64_t term) = 0;
  // Returns false if a kernel still has pages of the dropped read leases at `deadline`.
  virtual Task<bool> wait_for_dropped_pages(ShardId /*shard*/, TimePoint /*deadline*/) { co_return true; }
};

std::shared_ptr<RestartLog> create_restart_log();

// See FileSystem::begin_queued_call().
struct QueuedCall {
  TimePoint wait_time;
  TimePoint request_time;
};

// What the sessions of one client share.
struct SessionContext {
  ClusterClient& cluster;
  SessionObserver& observer;
  std::string host_name;
  Duration timeout_extension;  // Added to the timeout of each call.
  StallDetector stall_detector;
  std::shared_ptr<RestartLog> restart_log = create_restart_log();
  mutable TimePoint last_timeout_time = TimePoint::min();  // Of a call to any shard.
  mutable std::set<TimePoint> recent_timeout_times = {};
  std::weak_ptr<QueuedCall> queued_call = {};  // The latest.
  bool is_pausing = false;                     // See FileSystem::set_pausing().
};

// Keeps a session with one shard: opens it on demand, renews it, receives its recalls, and closes it when it is idle.
//
// Timeouts measure the shard's silence. While it answers renewals, a call waits for as long as it takes, as for a slow
// holder of a lease. Time in which this process did not run, or an election waited for a voter, is not counted.
class ShardSession {
 public:
  // Has its effect until the last copy is destroyed. Must not outlive the session.
  using Pin = std::shared_ptr<const void>;

  ShardSession(const SessionContext& context, ShardId shard);

  // True while the shard honours the session's leases. Test it at the moment of use, never before a co_await.
  bool is_valid() const { return get_time() < valid_until_; }
  // True if what was read under a read lease is current.
  bool may_use_cache() {
    record_use();
    return unresolved_mutation_count_ == 0 && is_valid();
  }
  // Changes when the session closes. Write leases, locks and stripe ids belong to one incarnation.
  uint64_t get_incarnation() const { return incarnation_; }
  SessionId get_id() const { return id_; }
  // Changes with each revocation too. A write lease or lock that was granted across a change may be lost already.
  uint64_t get_fencing_count() const { return fencing_count_; }
  // Changes whenever all read leases are dropped, which includes those in responses still in flight.
  uint64_t get_cache_generation() const { return cache_generation_; }
  // True if an inode that had a link at `time` cannot be purged before the next renewal, which lists the open inodes.
  bool delays_purges_since(TimePoint time) const { return is_valid() && pending_requests_.delays_purges_since(time); }
  uint64_t get_term() const { return term_; }
  TimePoint get_expiry_time() const { return valid_until_; }
  // For `watch_listing` in a request.
  uint64_t get_next_listing_number() const { return listing_count_ + 1; }
  // The number of times that the session became valid after it was not.
  uint64_t get_expiry_count() const { return expiry_count_; }

  Task<Status> wait_until_valid(TimePoint deadline);
  // Waits until the session is valid, or a late renewal shows that it was open after `start_time`.
  Task<Status> wait_until_open(TimePoint start_time = get_time()) {
    return wait_for_renewal({start_time, kOperationTimeout}, /*accepts_late_renewal=*/true);
  }
  // Waits until the shard knows that `inode`, which must stay open meanwhile, is open.
  Task<Status> wait_until_listed(InodeId inode);
  // FileSystem::set_pausing().
  Task<> set_pausing(bool is_pausing);
  // Call it before taking a lock or buffering a write. If the client is pausing, it waits until the shard knows that.
  Task<Status> announce_pause();
  bool is_pause_announced() const { return is_pause_announced_; }
  // Returns the shard's error while it denies this client a session.
  const Status& get_refusal() const { return refusal_; }
  // Returns an error if the shard has been silent for kOperationTimeout, all of it after `start`.
  Status check_reachable(TimePoint start) const;
  // Drops the read leases if `term` is new.
  void observe_term(uint64_t term);
  // Sends `release` in the background, until it succeeds. For up to `max_delay` it waits for others to share a request.
  void release_lease(proto::Recall release, Duration max_delay = 0s);
  // Gives up a read lease unasked, after whatever a recall of it would wait for.
  void return_read_lease(InodeId inode, const proto::LeaseOrder& grant);
  // The session closes once it has been unused for a minute, unless it has open inodes or is pinned.
  void record_use() { was_used_ = true; }
  Pin pin_session() const { return session_pin_; }
  // Keeps the stripe id ranges from `first_id` on open, and the write leases on `inode` in spite of a recall, for as
  // long as the client's writes advance.
  Pin pin_writes(InodeId inode, StripeId first_id);
  // A shard serves requests in order, so the commits of one client's many files must wait here and not there.
  Task<Semaphore::Permit> admit_commit() { return running_commits_.acquire(); }
  // For a change inside another request. No renewal extends this deadline.
  proto::RequestDeadline make_fixed_deadline(MutationGuard guard);
  bool has_feature(Feature feature) const { return context_.cluster.get_map().has_feature(feature); }
  bool squashes_root() const { return observer_.squashes_root(); }
  // Ends the session for good.
  Task<Status> close(bool may_have_lost_writes = false);

  // Calls a method without effects. Continues in the next session if this one is fenced.
  template <typename Method>
  Task<Result<typename Method::Response>> query(typename Method::Request request,
                                                Duration timeout = kOperationTimeout) {
    const Timeout limit{get_time(), timeout};
    const Pin pin = pin_session();
    while (true) {
      DCFS_CO_RETURN_IF_ERROR(co_await wait_for_renewal(limit, /*accepts_late_renewal=*/true));
      *request.mutable_header() = make_header();
      if (is_valid()) request.mutable_header()->set_lease_term(term_);
      auto response = co_await call_with_retries<Method>(request, limit);
      record_call<Method>(limit.start_time, response);
      if (is_outcome_unknown(response.get_code())) co_return record_timeout(response.get_status());
      if (response.get_code() != ErrorCode::kSessionClosed) co_return response;
    }
  }

  // Executes a method at most once. After kIoError or kSessionClosed the outcome is unknown, but a change of an inode
  // or a lock with a `timeout` has been logged by then or never will be. A cancelled one is withdrawn at once.
  template <typename Method>
  Task<Result<typename Method::Response>> mutate(typename Method::Request request, Duration timeout = kOperationTimeout,
                                                 MutationGuard guard = {}) {
    const Timeout limit{get_time(), timeout};
    const Pin pin = pin_session();
    // A client that was fenced while it was paused finds out here, while the request is still safe to send.
    DCFS_CO_RETURN_IF_ERROR(co_await wait_for_renewal(limit, /*accepts_late_renewal=*/true));
    while (guard) {
      DCFS_CO_ASSIGN_OR_RETURN(const TimePoint expiry_time, guard(get_time()));
      if (expiry_time != kUndecidedExpiryTime) break;
      co_await wait_for_guard(guard, expiry_time);
      DCFS_CO_RETURN_IF_ERROR(co_await wait_for_renewal(limit, /*accepts_late_renewal=*/true));
    }
    PendingMutation<Method> pending(*this, std::move(request));
    proto::RequestHeader& header = *pending.request.mutable_header();
    if (kChangesState<Method> && timeout != kNoTimeout) pending_requests_.set_deadline(header, std::move(guard));
    auto response = co_await call_with_retries<Method>(pending.request, limit);
    record_call<Method>(limit.start_time, response);
    if (is_outcome_unknown(response.get_code())) {
      co_await withdraw_request(header);
      co_return record_timeout(response.get_status());
    }
    pending.is_answered = true;
    co_return response;
  }

 private:
  friend class StateSerializer;

  struct Timeout {
    TimePoint start_time;
    Duration duration;
    bool is_extensible = true;
  };

  template <typename Method>
  static constexpr bool kChangesInodes = requires(typename Method::Response response) { response.changes(); };
  template <typename Method>
  static constexpr bool kChangesState = kChangesInodes<Method> || std::same_as<Method, proto::SetLock>;

  // Owns a request id. The shard does not recall our leases for our own mutation, so one that timed out or was
  // cancelled could outdate the cache at any later time. The cache is therefore off until a retry is answered.
  template <typename Method>
  struct PendingMutation {
    PendingMutation(ShardSession& owner, typename Method::Request body) : session(owner), request(std::move(body)) {
      *request.mutable_header() = session.make_header();
      session.pending_requests_.add(*request.mutable_header(), session.revocation_index_,
                                    std::same_as<Method, proto::CreateInode>);
      session.update_restart_record();
      if constexpr (std::same_as<Method, proto::Remove> || std::same_as<Method, proto::Rename>) {
        session.add_unlisted_open_inodes(*request.mutable_header());
      }
    }
    PendingMutation(const PendingMutation&) = delete;
    PendingMutation& operator=(const PendingMutation&) = delete;
    ~PendingMutation() {
      if (request.header().session_id() != session.id_) return;
      if (is_answered || !kChangesState<Method>) {
        session.pending_requests_.erase(request.header().request_id());
        return;
      }
      session.abandon_request(*request.mutable_header());
      session.unresolved_mutation_count_ += kChangesInodes<Method>;
      session.incarnation_tasks_.spawn(session.resolve_mutation<Method>(std::move(request)));
    }

    ShardSession& session;
    typename Method::Request request;
    bool is_answered = false;
  };

  template <typename Method>
  Task<Result<typename Method::Response>> call(typename Method::Request request, Duration timeout) {
    const SessionId id = request.header().session_id();
    auto response = co_await context_.cluster.call_leader<Method>(get_raft_group_of_shard(shard_), std::move(request),
                                                                  timeout, /*attempt_timeout=*/timeout);
    if (response.get_code() == ErrorCode::kSessionClosed && id == id_) mark_fenced();
    if (!response.is_ok()) co_return convert_inode_ids(response.get_status());
    co_return response;
  }

  template <typename Method>
  Task<Result<typename Method::Response>> call_with_retries(const typename Method::Request& request, Timeout timeout) {
    for (Duration attempt_timeout = kOperationTimeout;;) {
      auto response = co_await (attempt_timeout == kOperationTimeout
                                    ? call<Method>(request, std::min(get_remaining_call_time(timeout), attempt_timeout))
                                    : call_while_shard_answers<Method>(request, timeout, attempt_timeout));
      if (!is_outcome_unknown(response.get_code()) || get_remaining_call_time(timeout) <= kRetryDelay)
        co_return response;
      // The repetition of a query does not join the original but waits anew, as for a slow writer's next commit.
      const bool is_slow_query =
          request.header().request_id() == 0 && response.get_code() == ErrorCode::kTimeout && is_valid();
      attempt_timeout = is_slow_query ? 2 * attempt_timeout : kOperationTimeout;
      co_await sleep_for(kRetryDelay);
    }
  }

  // One attempt, which ends early if the shard's silence uses up `timeout`.
  template <typename Method>
  Task<Result<typename Method::Response>> call_while_shard_answers(const typename Method::Request& request,
                                                                   Timeout timeout, Duration attempt_timeout) {
    const Future<Result<typename Method::Response>> outcome;
    TaskScope scope;
    scope.spawn([&]() -> Task<> { outcome.set(co_await call<Method>(request, attempt_timeout)); });
    while (get_remaining_call_time(timeout) > 0s) {
      auto response = co_await run_with_deadline(outcome.wait(), get_time() + get_remaining_call_time(timeout));
      if (response) co_return *std::move(response);
    }
    co_return Status(ErrorCode::kTimeout, "the shard has stopped answering");
  }

  template <typename Method>
  void record_call(TimePoint start_time, const Result<typename Method::Response>& response) {
    observer_.record_call(get_method_descriptor<Method>().name, get_time() - start_time,
                          is_outcome_unknown(response.get_code()),
                          response.is_ok() ? find_subject(*response) : nullptr);
  }

  static const proto::Attributes* find_subject(const auto& response) {
    if constexpr (requires { response.directory().attributes(); }) {
      return &response.directory().attributes();
    } else if constexpr (requires { response.inode().attributes(); }) {
      return &response.inode().attributes();
    } else if constexpr (requires { response.changes(); }) {
      if (!response.changes().inodes().empty()) return &response.changes().inodes(0);
    }
    return nullptr;
  }

  template <typename Method>
  Task<> resolve_mutation(typename Method::Request request) {
    const Pin pin = pin_session();
    std::ignore = co_await call_with_retries<Method>(request, {get_time(), kNoTimeout});
    pending_requests_.erase(request.header().request_id());
    if (!kChangesInodes<Method>) co_return;
    drop_read_leases();
    --unresolved_mutation_count_;
  }

  static constexpr Duration kRetryDelay = 50ms;
  static constexpr uint64_t kMaxRunningCommitCount = 512;

  Task<> run();
  Task<> open_session();
  // Returns once the session is fenced or idle.
  Task<> renew_session();
  void describe_client_state(proto::RenewSession::Request& request);
  void apply_revocations(const proto::RenewSession::Response& response);
  Task<> poll_recalls();
  void deliver_recalls(const google::protobuf::RepeatedPtrField<proto::Recall>& recalls);
  Task<> send_releases();
  Task<Status> end_incarnation(bool may_have_lost_writes = false);
  void mark_fenced();
  // Call it before sending a request with a new id or number, which the successor of a crash must exceed.
  void update_restart_record() const;
  void request_renewal();
  void extend_validity(TimePoint send_time);
  // True if a call that began at `start_time` may have waited behind one that has timed out in this shard's outage.
  bool follows_timeout(TimePoint start_time) const;
  // Returns the shortened timeout of such a call.
  Timeout make_following_timeout(TimePoint start_time, Duration max_duration) const;
  // A late renewal does not make the session valid, but shows that it was open after `timeout.start_time`.
  Task<Status> wait_for_renewal(Timeout timeout, bool accepts_late_renewal);
  Duration get_remaining_time(Timeout timeout, TimePoint last_progress_time) const;
  Duration get_remaining_call_time(Timeout timeout) const;
  void drop_read_leases();
  proto::RequestHeader make_header() const;
  void abandon_request(proto::RequestHeader& header);
  // Abandons the request, and waits until no leader can log it any more.
  Task<> withdraw_request(proto::RequestHeader& header);
  void add_unlisted_open_inodes(proto::RequestHeader& header) const;
  Status make_unreachable_error(const Status& cause) const;
  // Returns the error of a call that has timed out.
  Status record_timeout(const Status& cause);

  const SessionContext& context_;
  const ShardId shard_;
  SessionObserver& observer_;
  const std::optional<uint64_t> lineage_id_;

  SessionId id_ = 0;  // 0 between sessions.
  uint64_t incarnation_ = 0;
  uint64_t fencing_count_ = 0;
  uint64_t revocation_index_ = 0;  // Of the latest revocation in this incarnation.
  proto::LeaseOrder last_recall_;
  uint64_t cache_generation_ = 0;
  uint64_t term_ = 0;
  uint64_t expiry_count_ = 0;
  uint64_t listing_count_ = 0;
  uint64_t renewal_count_ = 0;
  uint64_t inherited_progress_count_ = 0;  // The `write_progress_count` of the previous program of the process.
  uint64_t acknowledged_term_ = 0;         // By the renewals of this incarnation.
  uint64_t read_revocation_count_ = 0;     // The `revocation_count` of its latest renewal.
  TimePoint valid_until_ = TimePoint::min();
  TimePoint last_timeout_time_ = TimePoint::min();
  TimePoint opening_time_ = TimePoint::max();      // Since when it has called the shard without a break.
  TimePoint last_answer_time_ = TimePoint::min();  // Of a leader whose log advances.
  std::vector<InodeId> listed_inodes_;  // Open by both the last answered renewal and the one in flight. Ascending.
  bool is_listing_due_ = false;         // The next renewal does not wait for its interval.
  bool is_pausing_ = false;
  bool is_pause_announced_ = false;  // By the last answered renewal.
  Status last_error_;
  Status refusal_;  // By a shard of another lineage, or after an eviction. It is final.
  bool is_other_shard_unreachable_ = false;
  bool is_closed_ = false;
  bool is_requested_ = false;  // Someone has waited for the next incarnation.
  bool was_used_ = false;      // Since the last renewal.
  const Pin session_pin_ = std::make_shared<bool>();
  std::multimap<InodeId, StripeId> write_pins_;

  PendingRequests pending_requests_;
  size_t unresolved_mutation_count_ = 0;
  std::vector<proto::Recall> queued_releases_;
  TimePoint release_deadline_ = TimePoint::max();

  Semaphore running_commits_{kMaxRunningCommitCount};
  Condition validity_changed_;
  Condition renewal_needed_;
  Condition release_queued_;
  TaskScope incarnation_tasks_;
  TaskScope tasks_;
};

// The sessions of one client, each opened on first use.
class SessionTable {
 public:
  SessionTable(ClusterClient& cluster, SessionObserver& observer, std::string host_name,
               Duration timeout_extension = 0s)
      : context_{cluster, observer, std::move(host_name), timeout_extension, {}} {}

  // Returns the session with the shard that owns `inode`. It lives as long as the table.
  ShardSession& get_session(InodeId inode);
  RestartLog& get_restart_log() const { return *context_.restart_log; }
  // Returns the earliest expiry of a valid session, or TimePoint::max().
  TimePoint get_next_expiry_time() const;
  Task<> set_pausing(bool is_pausing);
  bool is_pausing() const { return context_.is_pausing; }
  std::shared_ptr<void> begin_queued_call(TimePoint wait_time);
  // Returns an error while any shard denies this client's credential.
  Status check_credential() const;
  Task<Status> close_all(bool may_have_lost_writes);

 private:
  friend class StateSerializer;

  SessionContext context_;
  std::map<ShardId, ShardSession> sessions_;
};

}  // namespace dcfs::client
