#include "server/session_relay.h"

#include "common/scope_exit.h"
#include "common/timeouts.h"
#include "proto/relay.pb.h"

namespace dcfs {
namespace {

// Up to kMaxBatchDelay, this bounds the deferrable batches that a leader gets from all servers at 500 per second.
constexpr Duration kBatchDelayPerServer = 2ms;
constexpr Duration kMaxBatchDelay = timeouts::kSessionRenewalInterval / 5;
constexpr Duration kUrgentBatchDelay = 1ms;
// These limit a batch to about a millisecond of the leader's thread.
constexpr size_t kMaxBatchRenewalCount = 512;
constexpr size_t kMaxBatchByteCount = 256 * kKiB;
constexpr Duration kBatchTimeout = timeouts::kNoProgressTimeout / 2;
// Of all servers together, so that the recall of a lease from every client does not delay the leader's heartbeats.
constexpr size_t kMaxForwardedPollCount = 512;

static_assert(timeouts::kSessionRenewalInterval + kMaxBatchDelay + timeouts::kFailoverTime <
                  timeouts::kClientLeaseDuration,
              "a failover must not expire a relayed session");

}  // namespace

SessionRelay::SessionRelay(ClusterClient& cluster, ServerId relay_id, ShardId shard)
    : cluster_(cluster), relay_id_(relay_id), shard_(shard) {
  batch_tasks_.spawn(send_batches());
}

Task<Result<std::string>> SessionRelay::renew_session(proto::RenewSession::Request request, Duration timeout) {
  request.set_relay_id(relay_id_);
  if (request.ByteSizeLong() <= kMaxBatchByteCount) {
    const Future<Result<std::string>> batched_response;
    queued_renewals_.push_back({request.header().session_id(), request.SerializeAsString(), batched_response});
    const Duration delay = request.is_deferrable()
                               ? std::min<Duration>(kBatchDelayPerServer * get_server_count(), kMaxBatchDelay)
                               : kUrgentBatchDelay;
    if (const TimePoint deadline = get_time() + delay; deadline < batch_deadline_) {
      batch_deadline_ = deadline;
      batch_deadline_changed_.notify_all();
    }
    Result<std::string> response = co_await batched_response.wait();
    if (!response.is_ok() || !response->empty()) co_return response;
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.call_leader<proto::RenewSession>(
                                                    get_raft_group_of_shard(shard_), std::move(request), timeout,
                                                    /*attempt_timeout=*/timeout));
  co_return response.SerializeAsString();
}

Task<> SessionRelay::send_batches() {
  while (true) {
    while (get_time() < batch_deadline_) co_await batch_deadline_changed_.wait_until(batch_deadline_);
    batch_deadline_ = TimePoint::max();
    while (!queued_renewals_.empty()) {
      std::vector<QueuedRenewal> batch;
      for (size_t byte_count = 0;
           !queued_renewals_.empty() && batch.size() < kMaxBatchRenewalCount && byte_count < kMaxBatchByteCount;
           queued_renewals_.pop_front()) {
        byte_count += batch.emplace_back(std::move(queued_renewals_.front())).request.size();
      }
      batch_tasks_.spawn(send_batch(std::move(batch)));
    }
  }
}

Task<> SessionRelay::send_batch(std::vector<QueuedRenewal> batch) {
  proto::RenewSessions::Request request;
  request.mutable_header()->set_shard_id(shard_);
  for (QueuedRenewal& renewal : batch) {
    request.add_session_ids(renewal.session_id);
    request.add_renewals(std::move(renewal.request));
  }
  auto response = co_await cluster_.call_leader<proto::RenewSessions>(
      get_raft_group_of_shard(shard_), std::move(request), kBatchTimeout, /*attempt_timeout=*/kBatchTimeout);
  if (response.is_ok() && response->responses_size() != std::ssize(batch)) {
    response = make_error(ErrorCode::kCorruption, "shard {} returned {} responses for {} renewals", shard_,
                          response->responses_size(), batch.size());
  }
  for (int index = 0; index < std::ssize(batch); ++index) {
    if (response.is_ok()) {
      batch[index].response.set(std::move(*response->mutable_responses(index)));
    } else {
      batch[index].response.set(response.get_status());
    }
  }
}

Task<Result<std::string>> SessionRelay::wait_for_recalls(proto::WaitForRecalls::Request request) {
  const SessionId session_id = request.header().session_id();
  if (!recall_times_.contains(session_id)) {
    Condition recalled;
    waiting_polls_.emplace(session_id, &recalled);
    const client::ScopeExit erase_poll([&] {
      const auto [begin, end] = waiting_polls_.equal_range(session_id);
      waiting_polls_.erase(std::find_if(begin, end, [&](const auto& entry) { return entry.second == &recalled; }));
    });
    if (poll_task_.get_task_count() == 0) poll_task_.spawn(poll_recalled_sessions());
    co_await recalled.wait_until(get_time() +
                                 std::min<Duration>(request.wait_ms() * 1ms, timeouts::kMaxLongPollDuration));
  }
  // An empty response has term 0, which the client ignores.
  if (recall_times_.erase(session_id) == 0) co_return std::string();
  forwarded_polls_.set_capacity(kMaxForwardedPollCount / get_server_count() + 1);
  const Semaphore::Permit permit = co_await forwarded_polls_.acquire();
  request.clear_wait_ms();
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await cluster_.call_leader<proto::WaitForRecalls>(
                               get_raft_group_of_shard(shard_), std::move(request), timeouts::kCallTimeout));
  co_return response.SerializeAsString();
}

Task<> SessionRelay::poll_recalled_sessions() {
  proto::WaitForRecalledSessions::Request request;
  request.mutable_header()->set_shard_id(shard_);
  request.set_relay_id(relay_id_);
  request.set_wait_ms(timeouts::kCallTimeout / 1ms);
  while (!waiting_polls_.empty()) {
    const auto response = co_await cluster_.call_leader<proto::WaitForRecalledSessions>(
        get_raft_group_of_shard(shard_), request, timeouts::kLongCallTimeout);
    if (!response.is_ok()) {
      co_await sleep_for(timeouts::kRetryDelay);
      continue;
    }
    for (const SessionId session_id : response->session_ids()) record_recall(session_id);
  }
}

void SessionRelay::record_recall(SessionId session_id) {
  const TimePoint now = get_time();
  if (now >= next_pruning_time_) {
    next_pruning_time_ = now + timeouts::kSessionTerm;
    // A renewal has delivered these, or their sessions have expired.
    std::erase_if(recall_times_, [now](const auto& entry) { return entry.second + timeouts::kSessionTerm < now; });
  }
  recall_times_[session_id] = now;
  for (auto [entry, end] = waiting_polls_.equal_range(session_id); entry != end; ++entry) entry->second->notify_all();
}

size_t SessionRelay::get_server_count() const {
  return std::max<size_t>(cluster_.get_map().get_servers().get_records().size(), 1);
}

}  // namespace dcfs
