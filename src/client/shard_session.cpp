#include "client/shard_session.h"

#include "common/log.h"

namespace dcfs::client {
namespace {

// The shard's term of 3 s, less a margin for clock drift.
constexpr Duration kLeaseDuration = 2800ms;
constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kRecallPollDuration = 2s;
constexpr Duration kCloseTimeout = 5s;
constexpr size_t kMaxReleasesPerRequest = 1024;

}  // namespace

bool is_ordered_before(const proto::LeaseOrder& left, const proto::LeaseOrder& right) {
  return std::pair(left.term(), left.sequence()) < std::pair(right.term(), right.sequence());
}

bool is_outcome_unknown(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kNotLeader;
}

ShardSession::ShardSession(ClusterClient& cluster, ShardId shard, SessionObserver& observer)
    : cluster_(cluster), shard_(shard), observer_(observer) {
  tasks_.spawn(run());
}

Task<Status> ShardSession::wait_until_valid(TimePoint deadline) {
  while (!is_valid()) {
    if (is_closed_) co_return make_error(ErrorCode::kIoError, "the client has disconnected from shard {}", shard_);
    if (get_time() >= deadline) co_return make_unreachable_error(last_error_);
    co_await validity_changed_.wait_until(deadline);
  }
  co_return Status();
}

Status ShardSession::check_reachable(TimePoint start) const {
  if (get_time() < std::max(start, last_renewal_time_) + kOperationTimeout) return {};
  return make_unreachable_error(last_error_);
}

void ShardSession::observe_term(uint64_t term) {
  if (term <= term_) return;
  const bool is_first_term = std::exchange(term_, term) == 0;
  if (is_first_term) return;
  drop_read_leases();
  // The new leader's mutations wait for our acknowledgement.
  renewal_needed_.notify_all();
}

void ShardSession::release_lease(proto::Recall release, Duration max_delay) {
  queued_releases_.push_back(std::move(release));
  release_deadline_ = std::min(release_deadline_, get_time() + max_delay);
  release_queued_.notify_all();
}

void ShardSession::return_read_lease(InodeId inode, const proto::LeaseOrder& grant) {
  proto::Recall release;
  release.set_inode_id(inode);
  *release.mutable_order() = grant;
  observer_.handle_recall(release);
}

Task<Status> ShardSession::close() {
  proto::CloseSession::Request request;
  *request.mutable_header() = make_header();
  is_closed_ = true;
  tasks_.cancel();
  end_incarnation();
  validity_changed_.notify_all();
  if (request.header().session_id() == 0) co_return Status();
  const auto response = co_await call<proto::CloseSession>(std::move(request), kCloseTimeout);
  co_return response.get_code() == ErrorCode::kSessionClosed ? Status() : response.get_status();
}

Task<> ShardSession::run() {
  while (true) {
    co_await open_session();
    incarnation_tasks_.spawn(poll_recalls());
    incarnation_tasks_.spawn(send_releases());
    co_await renew_until_fenced();
    DCFS_LOG_WARNING("shard {} closed the session of this client, which opens a new one", shard_);
    end_incarnation();
  }
}

Task<> ShardSession::open_session() {
  while (true) {
    while (id_ == 0) id_ = get_random()();
    proto::OpenSession::Request request;
    *request.mutable_header() = make_header();
    const TimePoint send_time = get_time();
    const auto response = co_await call<proto::OpenSession>(std::move(request), kOperationTimeout);
    if (response.is_ok()) {
      observe_term(response->term());
      extend_validity(send_time);
      co_return;
    }
    last_error_ = response.get_status();
    co_await sleep_for(kRenewalInterval);
  }
}

Task<> ShardSession::renew_until_fenced() {
  proto::RenewSession::Request request;
  *request.mutable_header() = make_header();
  while (id_ != 0) {
    if (const uint64_t term = term_; term != request.acknowledged_term()) {
      co_await observer_.wait_for_lease_users(shard_, term);
      request.set_acknowledged_term(term);
    }
    last_listing_time_ = get_time();
    const std::vector<InodeId> open_inodes = observer_.list_open_inodes(shard_);
    request.mutable_open_inode_ids()->Assign(open_inodes.begin(), open_inodes.end());

    const TimePoint send_time = get_time();
    const auto response = co_await call<proto::RenewSession>(request, kLeaseDuration);
    if (id_ == 0) break;
    if (!response.is_ok()) {
      last_error_ = response.get_status();
      co_await renewal_needed_.wait_until(send_time + kRenewalInterval);
      continue;
    }
    observe_term(response->term());
    const bool was_revoked = response->revocation_count() != request.acknowledged_revocation_count();
    if (was_revoked) drop_read_leases();
    request.set_acknowledged_revocation_count(response->revocation_count());
    request.set_orphan_mark(response->orphan_mark());
    if (response->term() == term_) extend_validity(send_time);
    const bool is_acknowledged = !was_revoked && request.acknowledged_term() == term_;
    if (is_acknowledged) co_await renewal_needed_.wait_until(send_time + kRenewalInterval);
  }
}

Task<> ShardSession::poll_recalls() {
  proto::WaitForRecalls::Request request;
  *request.mutable_header() = make_header();
  request.set_wait_ms(kRecallPollDuration / 1ms);
  proto::LeaseOrder& cursor = *request.mutable_after();
  cursor.set_term(term_);
  while (true) {
    const auto response = co_await call<proto::WaitForRecalls>(request, kRecallPollDuration + kLeaseDuration);
    if (!response.is_ok() || response->term() < cursor.term()) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    observe_term(response->term());
    if (response->term() > cursor.term()) {
      cursor.set_term(response->term());
      cursor.set_sequence(0);
    }
    for (const proto::Recall& recall : response->recalls()) {
      if (is_ordered_before(cursor, recall.order())) cursor = recall.order();
      observer_.handle_recall(recall);
    }
  }
}

Task<> ShardSession::send_releases() {
  const proto::RequestHeader header = make_header();
  while (true) {
    while (get_time() < release_deadline_) co_await release_queued_.wait_until(release_deadline_);
    proto::ReleaseLeases::Request request;
    *request.mutable_header() = header;
    // The newest go first, so that the answer to a recall does not wait behind a backlog of evictions.
    for (size_t count = 0; count < kMaxReleasesPerRequest && !queued_releases_.empty(); ++count) {
      *request.add_releases() = std::move(queued_releases_.back());
      queued_releases_.pop_back();
    }
    if (queued_releases_.empty()) release_deadline_ = TimePoint::max();
    while (!(co_await call<proto::ReleaseLeases>(request, kOperationTimeout)).is_ok()) co_await sleep_for(kRetryDelay);
  }
}

void ShardSession::end_incarnation() {
  mark_fenced();
  observer_.handle_fencing(shard_);
  incarnation_tasks_.cancel();
  pending_request_ids_.clear();
  last_request_id_ = 0;
  unresolved_mutation_count_ = 0;
  queued_releases_.clear();
  release_deadline_ = TimePoint::max();
}

void ShardSession::mark_fenced() {
  if (id_ == 0) return;
  id_ = 0;
  ++incarnation_;
  valid_until_ = TimePoint::min();
  drop_read_leases();
  renewal_needed_.notify_all();
}

void ShardSession::extend_validity(TimePoint send_time) {
  if (!is_valid()) ++expiry_count_;
  valid_until_ = send_time + kLeaseDuration;
  last_renewal_time_ = get_time();
  last_error_ = {};
  validity_changed_.notify_all();
}

void ShardSession::drop_read_leases() {
  ++cache_generation_;
  observer_.drop_read_leases(shard_);
}

proto::RequestHeader ShardSession::make_header() const {
  proto::RequestHeader header;
  header.set_shard_id(shard_);
  header.set_session_id(id_);
  return header;
}

proto::RequestHeader ShardSession::begin_request() {
  proto::RequestHeader header = make_header();
  pending_request_ids_.insert(++last_request_id_);
  header.set_request_id(last_request_id_);
  header.set_lowest_pending_request_id(*pending_request_ids_.begin());
  return header;
}

Status ShardSession::make_unreachable_error(const Status& cause) const {
  return make_error(ErrorCode::kIoError, "metadata shard {} did not answer: {}", shard_,
                    cause.is_ok() ? "timeout" : cause.to_string());
}

ShardSession& SessionTable::get_session(InodeId inode) {
  const ShardId shard = get_owner_shard(inode);
  return sessions_.try_emplace(shard, cluster_, shard, observer_).first->second;
}

Task<Status> SessionTable::close_all() {
  std::vector<Task<Status>> calls;
  calls.reserve(sessions_.size());
  for (auto& [shard, session] : sessions_) calls.push_back(session.close());
  for (const Status& status : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace dcfs::client
