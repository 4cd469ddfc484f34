#include "client/metadata/shard_session.h"

#include <ranges>

#include "client/upgrade/restart_log.h"
#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "common/transient_error.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs::client {
namespace {

using timeouts::kClientLeaseDuration;
using timeouts::kSessionRenewalInterval;

// Shorter than an operation's timeout, whose error then names the cause.
constexpr Duration kRenewalTimeout = timeouts::kNoProgressTimeout / 2;
constexpr Duration kMaxIdleTime = 1min;
constexpr Duration kMinIdleTime = 2s;
// Their renewals take about 15% of the thread of the shard's leader. See journal/idle-sessions.md.
constexpr double kMaxSessionCountWithFullIdleTime = 1000;
constexpr size_t kMaxReleasesPerRequest = 1024;

// Returns how long a session may be unused before it closes, if its shard has `session_count` sessions.
Duration compute_idle_timeout(uint32_t session_count) {
  const double load = std::max(1.0, session_count / kMaxSessionCountWithFullIdleTime);
  return std::max(kMinIdleTime, std::chrono::duration_cast<Duration>(kMaxIdleTime / (load * load)));
}

TimePoint get_last_contact_time(ClusterClient& cluster) {
  TimePoint time = TimePoint::min();
  for (const auto& [id, server] : cluster.get_map().get_servers().get_records())
    time = std::max(time, cluster.get_endpoint().get_peer_health()->get_last_answer_time(server.address()));
  return time;
}

}  // namespace

const Duration kOperationTimeout = timeouts::kNoProgressTimeout;

bool is_ordered_before(const proto::LeaseOrder& left, const proto::LeaseOrder& right) {
  return std::pair(left.term(), left.sequence()) < std::pair(right.term(), right.sequence());
}

bool is_outcome_unknown(ErrorCode code) { return is_transient_error(code); }

std::shared_ptr<RestartLog> create_restart_log() { return std::make_shared<RestartLog>(); }

ShardSession::ShardSession(const SessionContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      observer_(context.observer),
      lineage_id_(find_lineage_id(context.cluster.get_map())) {
  tasks_.spawn(run());
}

Task<Status> ShardSession::wait_until_valid(TimePoint deadline) {
  const TimePoint now = get_time();
  return wait_for_renewal({now, std::min(deadline - now, kNoTimeout)}, /*accepts_late_renewal=*/false);
}

Task<Status> ShardSession::wait_until_listed(InodeId inode) {
  const TimePoint start_time = get_time();
  while (!std::ranges::binary_search(listed_inodes_, inode)) {
    DCFS_CO_RETURN_IF_ERROR(check_reachable(start_time));
    request_renewal();
    co_await validity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  }
  co_return Status();
}

Task<> ShardSession::set_pausing(bool is_pausing) {
  is_pausing = is_pausing && observer_.has_locks_or_writers(shard_);
  validity_changed_.notify_all();
  if (std::exchange(is_pausing_, is_pausing) == is_pausing) co_return;
  request_renewal();
  if (is_pausing && !is_valid()) co_return;  // The renewal that makes it valid announces the pause.
  // While servers answer, the shard may be electing a leader, which then must learn of the pause.
  const TimePoint start_time = get_time();
  while (is_pause_announced_ != is_pausing) {
    const TimePoint contact_time = std::min(get_last_contact_time(context_.cluster), valid_until_);
    const TimePoint deadline = std::max(start_time, contact_time) + timeouts::kStallTimeout;
    if (get_time() >= deadline) break;
    co_await validity_changed_.wait_until(deadline);
  }
}

Task<Status> ShardSession::announce_pause() {
  const TimePoint start_time = get_time();
  while (context_.is_pausing && !(is_pausing_ && is_pause_announced_)) {
    if (!std::exchange(is_pausing_, true)) request_renewal();
    DCFS_CO_RETURN_IF_ERROR(check_reachable(start_time));
    DCFS_CO_RETURN_IF_ERROR(co_await wait_until_open(start_time));
    if (!is_pause_announced_) co_await validity_changed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  }
  co_return Status();
}

bool ShardSession::follows_timeout(TimePoint start_time) const {
  const auto follows = [&](TimePoint timeout_time, TimePoint silence_start, Duration min_silence) {
    return start_time <= timeout_time + timeouts::kMinSilenceTimeout && timeout_time - min_silence >= silence_start;
  };
  // Some locks of the kernel span shards. Another shard's timeout counts only if this one has been silent as long.
  return follows(last_timeout_time_, last_answer_time_, kRenewalTimeout) ||
         follows(context_.last_timeout_time, std::max(last_answer_time_, opening_time_),
                 kOperationTimeout + context_.timeout_extension - timeouts::kSessionTerm);
}

ShardSession::Timeout ShardSession::make_following_timeout(TimePoint start_time, Duration max_duration) const {
  const std::shared_ptr<QueuedCall> call = context_.queued_call.lock();
  if (call && call->request_time <= start_time && start_time <= call->request_time + timeouts::kMinSilenceTimeout)
    start_time = call->wait_time;
  return {start_time, std::min(max_duration, timeouts::kFailoverTime), /*is_extensible=*/false};
}

Task<Status> ShardSession::wait_for_renewal(Timeout timeout, bool accepts_late_renewal) {
  // After a failed request the kernel at once repeats it, or sends one that has waited for the same lock. Its system
  // call has used up its timeout, so it waits only as long as a shard that has just returned needs to answer.
  TimePoint start_time = timeout.start_time;
  if (follows_timeout(start_time) && timeout.duration <= kOperationTimeout) {
    start_time = get_time();
    timeout = make_following_timeout(start_time, timeout.duration);
  }
  while (!is_valid() && !(accepts_late_renewal && valid_until_ >= start_time + kClientLeaseDuration)) {
    if (is_closed_) co_return make_error(ErrorCode::kIoError, "the client has disconnected from shard {}", shard_);
    DCFS_CO_RETURN_IF_ERROR(refusal_);
    const Duration remaining_time = get_remaining_time(timeout, last_answer_time_);
    if (remaining_time <= 0s) co_return record_timeout(last_error_);
    record_use();
    if (id_ == 0 && !std::exchange(is_requested_, true)) renewal_needed_.notify_all();
    co_await validity_changed_.wait_until(get_time() + remaining_time);
  }
  co_return Status();
}

Duration ShardSession::get_remaining_time(Timeout timeout, TimePoint last_progress_time) const {
  const TimePoint now = get_time();
  return std::max({timeout.start_time, last_progress_time, context_.stall_detector.get_last_stall_end(),
                   context_.cluster.get_last_election_wait_time()}) +
         timeout.duration + (timeout.is_extensible ? context_.timeout_extension : 0s) - now;
}

Duration ShardSession::get_remaining_call_time(Timeout timeout) const {
  return get_remaining_time(timeout, is_other_shard_unreachable_ ? timeout.start_time : last_answer_time_);
}

Status ShardSession::check_reachable(TimePoint start) const {
  // As in wait_for_renewal(), but a call that was waiting already when another timed out keeps its own timeout.
  const auto earlier = context_.recent_timeout_times.lower_bound(start - timeouts::kMinSilenceTimeout);
  const Timeout timeout = earlier != context_.recent_timeout_times.end() && *earlier <= start && follows_timeout(start)
                              ? make_following_timeout(start, kOperationTimeout)
                              : Timeout{start, kOperationTimeout};
  if (get_remaining_time(timeout, last_answer_time_) > 0s) return {};
  return make_unreachable_error(last_error_);
}

void ShardSession::observe_term(uint64_t term) {
  if (term <= term_) return;
  const bool is_first_term = std::exchange(term_, term) == 0;
  last_recall_.set_term(term);
  last_recall_.set_sequence(0);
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

ShardSession::Pin ShardSession::pin_writes(InodeId inode, StripeId first_id) {
  return {this, [this, position = write_pins_.emplace(inode, first_id)](const void*) { write_pins_.erase(position); }};
}

proto::RequestDeadline ShardSession::make_fixed_deadline(MutationGuard guard) {
  proto::RequestHeader header;
  pending_requests_.add(header, revocation_index_, /*opens_inode=*/false);
  pending_requests_.set_deadline(header, std::move(guard));
  pending_requests_.erase(header.request_id());
  return header.deadline();
}

Task<Status> ShardSession::close(bool may_have_lost_writes) {
  is_closed_ = true;
  tasks_.cancel();
  validity_changed_.notify_all();
  co_return co_await end_incarnation(may_have_lost_writes);
}

Task<> ShardSession::run() {
  while (true) {
    while (id_ == 0 && !is_requested_ && observer_.list_open_inodes(shard_).empty()) co_await renewal_needed_.wait();
    opening_time_ = get_time();
    if (id_ == 0) co_await open_session();  // After an upgrade, the session of the previous program continues.
    if (!refusal_.is_ok()) co_return;
    is_requested_ = false;
    incarnation_tasks_.spawn(poll_recalls());
    incarnation_tasks_.spawn(send_releases());
    co_await renew_session();
    if (id_ == 0) DCFS_LOG_WARNING("shard {} closed the session of this client", shard_);
    opening_time_ = TimePoint::max();
    std::ignore = co_await end_incarnation();  // After a failure, the shard closes the session for its silence.
  }
}

Task<> ShardSession::open_session() {
  proto::OpenSession::Request request;
  *request.mutable_header() = make_header();
  request.set_max_feature_level(kMaxFeatureLevel.number);
  request.set_client_id(observer_.get_client_id());
  request.set_host_name(context_.host_name);
  if (lineage_id_) request.set_lineage_id(*lineage_id_);
  while (request.opening_id() == 0) request.set_opening_id(get_random()());
  while (true) {
    const std::vector<InodeId> open_inodes = observer_.list_open_inodes(shard_);
    request.mutable_open_inode_ids()->Assign(open_inodes.begin(), open_inodes.end());
    const TimePoint send_time = get_time();
    const auto response = co_await call<proto::OpenSession>(request, kRenewalTimeout);
    if (response.is_ok()) {
      id_ = response->session_id();
      pending_requests_.observe_leader(
          {response->term(), response->leader_time_ns(), response->orphan_mark(), send_time, get_time()});
      observe_term(response->term());
      update_restart_record();
      last_answer_time_ = get_time();
      refusal_ = {};
      extend_validity(send_time);
      co_return;
    }
    last_error_ = response.get_status();
    // The credential may become active again, so the attempts continue.
    if (response.get_code() == ErrorCode::kPermissionDenied) {
      if (std::exchange(refusal_, last_error_).is_ok()) DCFS_LOG_ERROR("{}", refusal_.get_message());
      validity_changed_.notify_all();
    }
    if (response.get_code() == ErrorCode::kInvalidArgument) {
      refusal_ = make_error(ErrorCode::kIoError, "shard {} refuses a session: {}", shard_, last_error_.get_message());
      DCFS_LOG_ERROR("{}", refusal_.get_message());
      validity_changed_.notify_all();
      co_return;
    }
    co_await sleep_for(kSessionRenewalInterval);
  }
}

Task<> ShardSession::renew_session() {
  proto::RenewSession::Request request;
  *request.mutable_header() = make_header();
  request.set_max_feature_level(kMaxFeatureLevel.number);
  request.set_client_id(observer_.get_client_id());
  request.set_acknowledged_term(acknowledged_term_);
  TimePoint last_use_time = get_time();
  Duration idle_timeout = kMaxIdleTime;
  // The first renewal tells the leader which relay to notify of recalls.
  for (bool is_first = true; id_ != 0; is_first = false) {
    request.set_is_deferrable(!is_first && !is_listing_due_ && term_ == request.acknowledged_term() && is_valid());
    if (const uint64_t term = term_; term != request.acknowledged_term()) {
      co_await observer_.wait_for_lease_users(shard_, term);
      request.set_is_dropping_pages(
          !co_await observer_.wait_for_dropped_pages(shard_, get_time() + kSessionRenewalInterval));
      if (!request.is_dropping_pages()) acknowledged_term_ = term;
      request.set_acknowledged_term(acknowledged_term_);
    }
    describe_client_state(request);
    const TimePoint send_time = get_time();
    if (std::exchange(was_used_, false) || session_pin_.use_count() > 1 || !request.open_inode_ids().empty()) {
      last_use_time = send_time;
    }
    if (send_time - last_use_time >= idle_timeout) break;

    const auto response = co_await call<proto::RenewSession>(request, kRenewalTimeout);
    if (response.get_code() == ErrorCode::kPermissionDenied) {
      mark_fenced();
      // If the credential becomes active again, the shard keeps this session, and its requests get no final answer.
      tasks_.spawn([this, header = request.header()]() -> Task<> {
        proto::CloseSession::Request closing;
        *closing.mutable_header() = header;
        closing.set_may_have_lost_writes(true);
        ErrorCode code = ErrorCode::kPermissionDenied;
        while (code == ErrorCode::kPermissionDenied || is_outcome_unknown(code)) {
          co_await sleep_for(kSessionRenewalInterval);
          // It keeps the unlinked files that are open until the next session has listed them.
          if (id_ == 0 && !observer_.list_open_inodes(shard_).empty()) continue;
          code = (co_await call<proto::CloseSession>(closing, timeouts::kCallTimeout)).get_code();
        }
      });
    }
    if (id_ == 0) break;
    if (!response.is_ok()) {
      last_error_ = response.get_status();
      co_await renewal_needed_.wait_until(send_time + kSessionRenewalInterval);
      continue;
    }
    observe_term(response->term());
    if (response->term() != term_) continue;
    if (std::exchange(read_revocation_count_, response->revocation_count()) != response->revocation_count())
      drop_read_leases();
    apply_revocations(*response);
    deliver_recalls(response->recalls());
    listed_inodes_.assign(request.open_inode_ids().begin(), request.open_inode_ids().end());
    pending_requests_.observe_leader(
        {response->term(), response->leader_time_ns(), response->orphan_mark(), send_time, get_time()});
    is_listing_due_ |= pending_requests_.confirm_renewal(request);
    // A mount would lose its kernel's cached pages with the session, and a host has few mounts.
    if (!observer_.watches_sizes()) idle_timeout = compute_idle_timeout(response->session_count());
    is_pause_announced_ = request.is_pausing();
    is_other_shard_unreachable_ = response->is_other_shard_unreachable();
    if (!response->is_log_stalled()) last_answer_time_ = get_time();
    extend_validity(send_time);
    if (request.acknowledged_term() == term_ && !is_listing_due_)
      co_await renewal_needed_.wait_until(send_time + kSessionRenewalInterval);
  }
}

void ShardSession::describe_client_state(proto::RenewSession::Request& request) {
  is_listing_due_ = false;
  const std::vector<InodeId> open_inodes = observer_.list_open_inodes(shard_);
  request.mutable_open_inode_ids()->Assign(open_inodes.begin(), open_inodes.end());
  if (observer_.watches_sizes()) request.set_listing_number(++listing_count_);
  observer_.describe_kernel_state(shard_, request);
  std::erase_if(listed_inodes_, [&](InodeId inode) { return !std::ranges::binary_search(open_inodes, inode); });
  request.set_renewal_number(++renewal_count_);
  pending_requests_.describe(request, revocation_index_, observer_.get_earliest_lookup_time());
  const std::vector<proto::LockWaitChain> chains = observer_.list_lock_wait_chains(shard_);
  request.mutable_lock_wait_chains()->Assign(chains.begin(), chains.end());
  request.set_is_pausing(is_pausing_);
  request.set_write_progress_count(inherited_progress_count_ + observer_.get_write_progress_count());
  request.set_first_pinned_stripe_id(write_pins_.empty() ? 0 : std::ranges::min(write_pins_ | std::views::values));
  std::set<InodeId> storing_inodes;
  for (auto pin = write_pins_.begin(); pin != write_pins_.end(); pin = write_pins_.upper_bound(pin->first)) {
    storing_inodes.insert(pin->first);
  }
  if (observer_.has_queued_writes()) storing_inodes.insert(open_inodes.begin(), open_inodes.end());
  request.mutable_storing_inode_ids()->Assign(storing_inodes.begin(), storing_inodes.end());
  *request.mutable_last_recall() = last_recall_;
  update_restart_record();
}

void ShardSession::update_restart_record() const {
  if (id_ == 0) return;
  context_.restart_log->put({RestartRecord::kSession, {shard_}}, id_, term_, acknowledged_term_, revocation_index_,
                            renewal_count_, listing_count_, pending_requests_.get_last_request_id(),
                            inherited_progress_count_ + observer_.get_write_progress_count());
}

void ShardSession::apply_revocations(const proto::RenewSession::Response& response) {
  const uint64_t applied_index = revocation_index_;
  for (const proto::Revocation& revocation : response.revocations()) {
    if (revocation.log_index() <= applied_index) continue;
    revocation_index_ = std::max(revocation_index_, revocation.log_index());
    ++fencing_count_;
    observer_.handle_revocation(revocation);
  }
}

Task<> ShardSession::poll_recalls() {
  proto::WaitForRecalls::Request request;
  *request.mutable_header() = make_header();
  request.set_wait_ms(kOperationTimeout / 1ms);
  while (true) {
    *request.mutable_after() = last_recall_;
    const auto response = co_await call<proto::WaitForRecalls>(request, kOperationTimeout + kRenewalTimeout);
    if (!response.is_ok()) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    observe_term(response->term());
    deliver_recalls(response->recalls());
  }
}

void ShardSession::deliver_recalls(const google::protobuf::RepeatedPtrField<proto::Recall>& recalls) {
  std::vector<InodeId> unlisted_inodes;
  for (const proto::Recall& recall : recalls) {
    if (!is_ordered_before(last_recall_, recall.order())) continue;
    last_recall_ = recall.order();
    if (recall.request_id() != 0) {
      if (pending_requests_.is_awaited(recall.request_id())) release_lease(recall);
      continue;
    }
    observer_.handle_recall(recall);
    if (!std::ranges::binary_search(listed_inodes_, recall.inode_id())) unlisted_inodes.push_back(recall.inode_id());
  }
  if (unlisted_inodes.empty()) return;
  // The recall may be for an unlink, and the shard keeps only the files that it knows to be open.
  const std::vector<InodeId> open_inodes = observer_.list_open_inodes(shard_);
  const auto is_open = [&](InodeId inode) { return std::ranges::binary_search(open_inodes, inode); };
  is_listing_due_ |= std::ranges::any_of(unlisted_inodes, is_open);
  if (is_listing_due_) renewal_needed_.notify_all();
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

Task<Status> ShardSession::end_incarnation(bool may_have_lost_writes) {
  proto::CloseSession::Request request;
  request.set_may_have_lost_writes(may_have_lost_writes);
  *request.mutable_header() = make_header();
  mark_fenced();
  observer_.handle_fencing(shard_);
  context_.restart_log->erase({RestartRecord::kSession, {shard_}});
  incarnation_tasks_.cancel();
  pending_requests_ = {};
  revocation_index_ = renewal_count_ = acknowledged_term_ = read_revocation_count_ = 0;
  unresolved_mutation_count_ = 0;
  queued_releases_.clear();
  release_deadline_ = TimePoint::max();
  if (request.header().session_id() == 0) co_return Status();
  const auto response = co_await call<proto::CloseSession>(std::move(request), timeouts::kCallTimeout);
  co_return response.get_code() == ErrorCode::kSessionClosed ? Status() : response.get_status();
}

void ShardSession::mark_fenced() {
  if (id_ == 0) return;
  id_ = 0;
  ++incarnation_;
  ++fencing_count_;
  valid_until_ = TimePoint::min();
  is_pause_announced_ = false;
  drop_read_leases();
  validity_changed_.notify_all();
  renewal_needed_.notify_all();
}

void ShardSession::extend_validity(TimePoint send_time) {
  if (!is_valid()) ++expiry_count_;
  valid_until_ = send_time + kClientLeaseDuration;
  last_error_ = {};
  validity_changed_.notify_all();
}

void ShardSession::drop_read_leases() {
  ++cache_generation_;
  listed_inodes_.clear();  // The cause may be a new leader or a new session.
  observer_.drop_read_leases(shard_);
}

proto::RequestHeader ShardSession::make_header() const {
  proto::RequestHeader header;
  header.set_shard_id(shard_);
  header.set_session_id(id_);
  return header;
}

void ShardSession::abandon_request(proto::RequestHeader& header) {
  if (!header.has_deadline() || header.deadline().is_abandoned()) return;
  pending_requests_.abandon(header);
  request_renewal();
}

void ShardSession::request_renewal() {
  is_listing_due_ = true;
  renewal_needed_.notify_all();
}

Task<> ShardSession::withdraw_request(proto::RequestHeader& header) {
  if (header.session_id() == id_) abandon_request(header);
  while (header.session_id() == id_ && get_time() < pending_requests_.get_expiry_time(header.request_id())) {
    co_await validity_changed_.wait_until(pending_requests_.get_expiry_time(header.request_id()));
  }
}

void ShardSession::add_unlisted_open_inodes(proto::RequestHeader& header) const {
  std::vector<InodeId> inodes;
  std::ranges::set_difference(observer_.list_open_inodes(shard_), listed_inodes_, std::back_inserter(inodes));
  header.mutable_unlisted_open_inode_ids()->Assign(inodes.begin(), inodes.end());
}

Status ShardSession::record_timeout(const Status& cause) {
  context_.last_timeout_time = last_timeout_time_ = get_time();
  std::set<TimePoint>& times = context_.recent_timeout_times;
  times.erase(times.begin(), times.lower_bound(get_time() - timeouts::kCallTimeout));
  times.insert(get_time());
  return make_unreachable_error(cause);
}

Status ShardSession::make_unreachable_error(const Status& cause) const {
  return make_error(ErrorCode::kIoError, "metadata shard {} did not answer: {}", shard_,
                    cause.is_ok() ? "timeout" : cause.to_string());
}

ShardSession& SessionTable::get_session(InodeId inode) {
  const ShardId shard = get_owner_shard(inode);
  ShardSession& session = sessions_.try_emplace(shard, context_, shard).first->second;
  session.record_use();
  return session;
}

TimePoint SessionTable::get_next_expiry_time() const {
  const TimePoint now = get_time();
  TimePoint expiry_time = TimePoint::max();
  for (const auto& [shard, session] : sessions_) {
    if (session.get_expiry_time() > now) expiry_time = std::min(expiry_time, session.get_expiry_time());
  }
  return expiry_time;
}

Task<> SessionTable::set_pausing(bool is_pausing) {
  context_.is_pausing = is_pausing;
  TaskScope calls;
  for (auto& [shard, session] : sessions_) calls.spawn(session.set_pausing(is_pausing));
  co_await calls.join();
}

std::shared_ptr<void> SessionTable::begin_queued_call(TimePoint wait_time) {
  auto call = std::make_shared<QueuedCall>(wait_time, get_time());
  context_.queued_call = call;
  return call;
}

Status SessionTable::check_credential() const {
  for (const auto& [shard, session] : sessions_) {
    if (session.get_refusal().get_code() == ErrorCode::kPermissionDenied) return session.get_refusal();
  }
  return {};
}

Task<Status> SessionTable::close_all(bool may_have_lost_writes) {
  std::vector<Task<Status>> calls;
  calls.reserve(sessions_.size());
  for (auto& [shard, session] : sessions_) calls.push_back(session.close(may_have_lost_writes));
  for (const Status& status : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace dcfs::client
