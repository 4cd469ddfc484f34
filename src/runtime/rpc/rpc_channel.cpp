#include "runtime/rpc/rpc_channel.h"

#include "common/log.h"
#include "common/timeouts.h"
#include "proto/rpc.pb.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {
namespace {

constexpr Duration kCheckInterval = timeouts::kStallTimeout / 2;
// While calls wait, a probe gives TCP something to acknowledge after this many checks without a response.
constexpr int kChecksPerProbe = 4;
constexpr uint64_t kUnusedCallId = 0;

Frame make_cancellation(uint64_t call_id) {
  return {.call_id = call_id, .method_id = get_method_descriptor<proto::CancelCall>().id};
}

}  // namespace

RpcChannel::PendingCall::PendingCall(RpcChannel& owner, Frame request, TimePoint deadline)
    : channel(owner), call_id(owner.next_call_id_++), start_time(get_time()), waiter(deadline) {
  request.call_id = call_id;
  ticket = channel.send_frame(std::move(request));
  channel.pending_calls_.emplace(call_id, this);
}

RpcChannel::PendingCall::~PendingCall() {
  const bool was_sent = !channel.send_queue_.withdraw(ticket);
  if (was_sent && !result) channel.send_frame(make_cancellation(call_id));
  channel.pending_calls_.erase(call_id);
}

RpcChannel::RpcChannel(Address address, TrafficClass traffic_class, ReplacementFunction get_replacement)
    : address_(std::move(address)), traffic_class_(traffic_class), get_replacement_(std::move(get_replacement)) {}

Task<Result<Frame>> RpcChannel::call(Frame request, TimePoint deadline) {
  PendingCall pending(*this, std::move(request), deadline);
  co_await pending.waiter;
  if (pending.result) co_return std::move(*pending.result);
  co_return make_error(ErrorCode::kTimeout, "no {} within {}", is_connected_ ? "response" : "connection",
                       format_duration(deadline - pending.start_time));
}

Task<> RpcChannel::run(Transport& transport, NetworkInterface& interface, PeerHealth& peer_health) {
  Result<std::unique_ptr<Connection>> connection = co_await connect(transport);
  if (!connection.is_ok()) {
    close(connection.get_status());
    co_return;
  }
  (*connection)->set_arrival_handler([&] { peer_health.record_answer(address_); });
  *connection = interface.wrap_connection(std::move(*connection));
  is_connected_ = true;
  std::function<void(Duration)> on_sent;
  if (traffic_class_ == TrafficClass::kControl)
    on_sent = [&](Duration duration) { peer_health.record_send_duration(duration); };
  TaskScope scope;
  scope.spawn([&]() -> Task<> { close(co_await send_queue_.run(**connection, on_sent)); }, traffic_class_);
  scope.spawn([&]() -> Task<> { close(co_await receive_responses(**connection, interface.get_link().inbound_meter)); },
              traffic_class_);
  scope.spawn([&]() -> Task<> {
    co_await wait_until_stalled(**connection);
    is_retired_ = true;
    co_await drain_calls(**connection);
    close({ErrorCode::kUnreachable, "the connection was replaced, because its retransmissions were not acknowledged"});
  });
  while (!close_reason_) co_await closed_.wait();
}

// An attempt outlives the calls that started it. Otherwise a peer that is slower than their timeouts is never reached.
Task<Result<std::unique_ptr<Connection>>> RpcChannel::connect(Transport& transport) {
  while (true) {
    Result<std::unique_ptr<Connection>> connection = co_await transport.connect(address_, traffic_class_);
    if (connection.get_code() != ErrorCode::kTimeout || pending_calls_.empty()) co_return std::move(connection);
  }
}

Task<Status> RpcChannel::receive_responses(Connection& connection, LinkMeter& meter) {
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(Frame response, co_await connection.receive());
    has_received_ = true;
    const size_t payload_size = get_total_size(response.payload);
    meter.count_payload(traffic_class_, payload_size);
    if (const auto entry = pending_calls_.extract(response.call_id)) {
      entry.mapped()->result.emplace(std::move(response));
      entry.mapped()->waiter.wake();
    } else {
      meter.count_late_payload(traffic_class_, payload_size);
    }
  }
}

SendQueue::Ticket RpcChannel::send_frame(Frame frame) {
  has_sent_ = true;
  frame_sent_.notify_all();
  return send_queue_.push(std::move(frame));
}

Task<> RpcChannel::wait_until_stalled(const Connection& connection) {
  DeliveryState state = DeliveryState::kAcknowledged;
  for (int silent_check_count = 0; state != DeliveryState::kStalled;) {
    const bool needs_probes = !pending_calls_.empty();
    silent_check_count = std::exchange(has_received_, false) || !needs_probes ? 0 : silent_check_count + 1;
    if (silent_check_count >= kChecksPerProbe && state == DeliveryState::kAcknowledged) {
      send_frame(make_cancellation(kUnusedCallId));
      silent_check_count = 0;
    }
    while (!has_sent_ && !needs_probes && state == DeliveryState::kAcknowledged) co_await frame_sent_.wait();
    has_sent_ = false;
    co_await sleep_for(kCheckInterval);
    state = connection.get_delivery_state();
  }
}

Task<> RpcChannel::drain_calls(const Connection& connection) {
  while (!pending_calls_.empty()) {
    const std::shared_ptr<RpcChannel> replacement = get_replacement_();
    const bool was_connected = replacement->is_connected_;
    if (connection.get_delivery_state() == DeliveryState::kAcknowledged) send_frame(make_cancellation(kUnusedCallId));
    co_await sleep_for(kCheckInterval);
    const bool was_refused =
        replacement->close_reason_ && replacement->close_reason_->get_code() != ErrorCode::kTimeout;
    if ((was_connected || was_refused) && connection.get_delivery_state() == DeliveryState::kStalled) co_return;
  }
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
  closed_.notify_all();
}

}  // namespace dcfs
