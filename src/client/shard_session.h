#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/cluster_client.h"
#include "proto/metadata.pb.h"

namespace dcfs::client {

// How long an operation waits for a shard that has no leader.
inline constexpr Duration kOperationTimeout = 25s;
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
  // Write leases and locks are lost. Called from the session's own task, before the next session opens.
  virtual void handle_fencing(ShardId shard) = 0;
  virtual std::vector<InodeId> list_open_inodes(ShardId shard) const = 0;
  // Waits until no operation in progress relies on a read lease from before `term`.
  virtual Task<> wait_for_lease_users(ShardId shard, uint64_t term) = 0;
};

// Keeps a session with one shard: opens it, renews it, polls for recalls, and replaces it when it is fenced.
class ShardSession {
 public:
  ShardSession(ClusterClient& cluster, ShardId shard, SessionObserver& observer);

  // True while the shard honours the session's leases. Test it at the moment of use, never before a co_await.
  bool is_valid() const { return get_time() < valid_until_; }
  // True if what was read under a read lease is current.
  bool may_use_cache() const { return unresolved_mutation_count_ == 0 && is_valid(); }
  // Changes with each fencing. Write leases, locks and stripe ids belong to one incarnation.
  uint64_t get_incarnation() const { return incarnation_; }
  // Changes whenever all read leases are dropped, which includes those in responses still in flight.
  uint64_t get_cache_generation() const { return cache_generation_; }
  // True if an inode that had a link at `time` cannot be purged before the next renewal, which lists the open inodes.
  bool delays_purges_since(TimePoint time) const { return is_valid() && last_listing_time_ < time; }
  uint64_t get_term() const { return term_; }
  // The number of times that the session became valid after it was not.
  uint64_t get_expiry_count() const { return expiry_count_; }

  Task<Status> wait_until_valid(TimePoint deadline);
  // Returns an error if the session has been invalid for kOperationTimeout, all of it after `start`.
  Status check_reachable(TimePoint start) const;
  // Drops the read leases if `term` is new.
  void observe_term(uint64_t term);
  // Sends `release` in the background, until it succeeds. For up to `max_delay` it waits for others to share a request.
  void release_lease(proto::Recall release, Duration max_delay = 0s);
  // Gives up a read lease unasked, after whatever a recall of it would wait for.
  void return_read_lease(InodeId inode, const proto::LeaseOrder& grant);
  // Ends the session for good.
  Task<Status> close();

  // Calls a method without effects. Continues in the next session if this one is fenced.
  template <typename Method>
  Task<Result<typename Method::Response>> query(typename Method::Request request,
                                                Duration timeout = kOperationTimeout) {
    const TimePoint deadline = get_time() + timeout;
    while (true) {
      DCFS_CO_RETURN_IF_ERROR(co_await wait_until_valid(deadline));
      *request.mutable_header() = make_header();
      request.mutable_header()->set_lease_term(term_);
      auto response = co_await call<Method>(request, deadline - get_time());
      if (is_outcome_unknown(response.get_code())) co_return make_unreachable_error(response.get_status());
      if (response.get_code() != ErrorCode::kSessionClosed) co_return response;
    }
  }

  // Executes a method at most once. After kIoError or kSessionClosed the outcome is unknown.
  template <typename Method>
  Task<Result<typename Method::Response>> mutate(typename Method::Request request,
                                                 Duration timeout = kOperationTimeout) {
    const TimePoint deadline = get_time() + timeout;
    // A client that was fenced while it was paused finds out here, while the request is still safe to send.
    DCFS_CO_RETURN_IF_ERROR(co_await wait_until_valid(deadline));
    PendingMutation<Method> pending(*this, std::move(request));
    auto response = co_await call_until<Method>(pending.request, deadline);
    if (is_outcome_unknown(response.get_code())) co_return make_unreachable_error(response.get_status());
    pending.is_answered = true;
    co_return response;
  }

 private:
  // Owns a request id. The shard does not recall our leases for our own mutation, so one that timed out or was
  // cancelled could outdate the cache at any later time. The cache is therefore off until a retry is answered.
  template <typename Method>
  struct PendingMutation {
    PendingMutation(ShardSession& owner, typename Method::Request body) : session(owner), request(std::move(body)) {
      *request.mutable_header() = session.begin_request();
    }
    PendingMutation(const PendingMutation&) = delete;
    PendingMutation& operator=(const PendingMutation&) = delete;
    ~PendingMutation() {
      if (request.header().session_id() != session.id_) return;
      constexpr bool kChangesInodes = requires(typename Method::Response response) { response.changes(); };
      if (is_answered || !kChangesInodes) {
        session.pending_request_ids_.erase(request.header().request_id());
        return;
      }
      ++session.unresolved_mutation_count_;
      session.incarnation_tasks_.spawn(session.resolve_mutation<Method>(std::move(request)));
    }

    ShardSession& session;
    typename Method::Request request;
    bool is_answered = false;
  };

  template <typename Method>
  Task<Result<typename Method::Response>> call(typename Method::Request request, Duration timeout) {
    const SessionId id = request.header().session_id();
    auto response = co_await cluster_.call_leader<Method>(get_raft_group_of_shard(shard_), std::move(request), timeout);
    if (response.get_code() == ErrorCode::kSessionClosed && id == id_) mark_fenced();
    co_return response;
  }

  template <typename Method>
  Task<Result<typename Method::Response>> call_until(const typename Method::Request& request, TimePoint deadline) {
    while (true) {
      auto response = co_await call<Method>(request, std::min(deadline - get_time(), kOperationTimeout));
      if (!is_outcome_unknown(response.get_code()) || get_time() + kRetryDelay >= deadline) co_return response;
      co_await sleep_for(kRetryDelay);
    }
  }

  template <typename Method>
  Task<> resolve_mutation(typename Method::Request request) {
    std::ignore = co_await call_until<Method>(request, TimePoint::max());
    pending_request_ids_.erase(request.header().request_id());
    drop_read_leases();
    --unresolved_mutation_count_;
  }

  static constexpr Duration kRetryDelay = 50ms;

  Task<> run();
  Task<> open_session();
  Task<> renew_until_fenced();
  Task<> poll_recalls();
  Task<> send_releases();
  void end_incarnation();
  void mark_fenced();
  void extend_validity(TimePoint send_time);
  void drop_read_leases();
  proto::RequestHeader make_header() const;
  proto::RequestHeader begin_request();
  Status make_unreachable_error(const Status& cause) const;

  ClusterClient& cluster_;
  const ShardId shard_;
  SessionObserver& observer_;

  SessionId id_ = 0;  // 0 between sessions.
  uint64_t incarnation_ = 0;
  uint64_t cache_generation_ = 0;
  uint64_t term_ = 0;
  uint64_t expiry_count_ = 0;
  TimePoint valid_until_ = TimePoint::min();
  TimePoint last_renewal_time_ = TimePoint::min();
  TimePoint last_listing_time_ = TimePoint::max();
  Status last_error_;
  bool is_closed_ = false;

  uint64_t last_request_id_ = 0;
  std::set<uint64_t> pending_request_ids_;
  size_t unresolved_mutation_count_ = 0;
  std::vector<proto::Recall> queued_releases_;
  TimePoint release_deadline_ = TimePoint::max();

  Condition validity_changed_;
  Condition renewal_needed_;
  Condition release_queued_;
  TaskScope incarnation_tasks_;
  TaskScope tasks_;
};

// The sessions of one client, each opened on first use.
class SessionTable {
 public:
  SessionTable(ClusterClient& cluster, SessionObserver& observer) : cluster_(cluster), observer_(observer) {}

  // Returns the session with the shard that owns `inode`. It lives as long as the table.
  ShardSession& get_session(InodeId inode);
  Task<Status> close_all();

 private:
  ClusterClient& cluster_;
  SessionObserver& observer_;
  std::map<ShardId, ShardSession> sessions_;
};

}  // namespace dcfs::client
