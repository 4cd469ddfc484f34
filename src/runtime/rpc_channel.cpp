#include "runtime/rpc_channel.h"

#include <algorithm>

#include "common/log.h"
#include "proto/rpc.pb.h"

namespace dcfs {
namespace {

constexpr Duration kConnectAttemptTimeout = 5s;
constexpr Duration kProbeTimeout = 250ms;
// A cancellation after this much silence is treated like a timeout. Earlier ones are normal for hedged requests.
constexpr Duration kSuspiciousSilence = 1s;
constexpr Duration kIdleTimeout = 3min;
constexpr uint64_t kMaxThrottledResponseBytes = 16 * kMiB;

}  // namespace

RpcChannel::PendingCall::PendingCall(RpcChannel& owner, Frame request, TimePoint deadline)
    : channel(owner), call_id(owner.next_call_id_++), start_time(owner.executor_.get_time()), waiter(deadline) {
  request.call_id = call_id;
  ticket = channel.send_queue_.push(std::move(request));
  channel.pending_calls_.emplace(call_id, this);
}

RpcChannel::PendingCall::~PendingCall() {
  const bool was_sent = !channel.send_queue_.withdraw(ticket);
  if (was_sent && !result && channel.traffic_class_ != TrafficClass::kControl) {
    channel.send_queue_.push({.call_id = call_id, .method_id = get_method_descriptor<proto::CancelCall>().id});
  }
  channel.pending_calls_.erase(call_id);
  channel.last_call_end_time_ = channel.executor_.get_time();
  const Duration silence = channel.last_call_end_time_ - std::max(start_time, channel.last_receive_time_);
  if (!result && silence >= kSuspiciousSilence) channel.request_probe();
  if (channel.is_retired_) channel.state_changed_.notify_all();
}

RpcChannel::RpcChannel(Address address, TrafficClass traffic_class)
    : executor_(Executor::get_current()), address_(std::move(address)), traffic_class_(traffic_class) {}

Task<Result<Frame>> RpcChannel::call(Frame request, TimePoint deadline) {
  PendingCall pending(*this, std::move(request), deadline);
  co_await pending.waiter;
  if (pending.result) co_return std::move(*pending.result);
  request_probe();
  co_return make_error(ErrorCode::kTimeout, "no response within {}", format_duration(deadline - pending.start_time));
}

Task<> RpcChannel::run(Transport& transport, NetworkThrottle& inbound_throttle) {
  const Result<std::unique_ptr<Connection>> connection = co_await connect(transport);
  if (!connection.is_ok()) {
    close(connection.get_status());
    co_return;
  }
  needs_probe_ = false;
  last_receive_time_ = last_call_end_time_ = get_time();
  TaskScope scope;
  scope.spawn([&]() -> Task<> { close(co_await send_queue_.run(**connection)); });
  scope.spawn([&]() -> Task<> { close(co_await receive_responses(**connection, inbound_throttle)); });
  co_await wait_until_unused();
  close({ErrorCode::kUnreachable, is_retired_ ? "the connection was silent" : "the connection was idle"});
}

Task<Result<std::unique_ptr<Connection>>> RpcChannel::connect(Transport& transport) {
  while (!pending_calls_.empty()) {
    auto outcome =
        co_await run_with_deadline(transport.connect(address_, traffic_class_), get_deadline(kConnectAttemptTimeout));
    if (outcome) co_return std::move(*outcome);
  }
  co_return Status(ErrorCode::kUnreachable, "every call ended before the connection was established");
}

Task<Status> RpcChannel::receive_responses(Connection& connection, NetworkThrottle& throttle) {
  Semaphore throttled_bytes(kMaxThrottledResponseBytes);
  TaskScope scope;
  while (true) {
    Result<Frame> response = co_await connection.receive();
    if (!response.is_ok()) co_return response.get_status();
    last_receive_time_ = get_time();
    // The response to a cancelled call is charged too, because it has used the network.
    const size_t payload_size = get_total_size(response->payload);
    if (throttle.try_transfer(traffic_class_, payload_size)) {
      complete_call(std::move(*response));
    } else {
      Semaphore::Permit permit = co_await throttled_bytes.acquire(payload_size);
      scope.spawn(complete_after_throttle(std::move(*response), throttle, std::move(permit)));
    }
  }
}

Task<> RpcChannel::complete_after_throttle(Frame response, NetworkThrottle& throttle, Semaphore::Permit /*permit*/) {
  co_await throttle.transfer(traffic_class_, get_total_size(response.payload));
  complete_call(std::move(response));
}

void RpcChannel::complete_call(Frame response) {
  if (const auto entry = pending_calls_.extract(response.call_id)) {
    entry.mapped()->result.emplace(std::move(response));
    entry.mapped()->waiter.wake();
  }
}

void RpcChannel::request_probe() {
  needs_probe_ = true;
  state_changed_.notify_all();
}

Task<> RpcChannel::wait_until_unused() {
  while (!close_reason_) {
    const TimePoint idle_deadline = (pending_calls_.empty() ? last_call_end_time_ : get_time()) + kIdleTimeout;
    if (pending_calls_.empty() && (is_retired_ || idle_deadline <= get_time())) co_return;
    if (needs_probe_ && !is_retired_) {
      co_await probe_connection();
    } else {
      co_await state_changed_.wait_until(idle_deadline);
    }
  }
}

Task<> RpcChannel::probe_connection() {
  const TimePoint start_time = get_time();
  Frame ping{.method_id = get_method_descriptor<proto::Ping>().id};
  const Result<Frame> response = co_await call(std::move(ping), start_time + kProbeTimeout);
  is_retired_ = !response.is_ok() && last_receive_time_ <= start_time;
  needs_probe_ = false;
}

void RpcChannel::close(Status reason) {
  if (close_reason_) return;
  DCFS_LOG_DEBUG("closing the connection to {}: {}", address_, reason.to_string());
  for (const auto& [call_id, pending] : std::exchange(pending_calls_, {})) {
    pending->result.emplace(reason);
    pending->waiter.wake();
  }
  send_queue_.clear();
  close_reason_ = std::move(reason);
  state_changed_.notify_all();
}

}  // namespace dcfs
