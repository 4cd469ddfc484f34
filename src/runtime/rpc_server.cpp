#include "runtime/rpc_server.h"

#include <algorithm>

#include "common/log.h"
#include "proto/rpc.pb.h"
#include "runtime/send_queue.h"

namespace dcfs {
namespace {

// A request is charged its size, but at least a minimum, from its admission until its response is sent. Control
// requests may be long polls, so a connection can have 16,384 of them. A piece request usually has a large response,
// so a connection can have 512.
constexpr uint64_t kRequestBytesPerConnection = 64 * kMiB;
constexpr uint64_t kRequestBytesPerClass = kGiB;
constexpr uint64_t kMinControlRequestCost = 4 * kKiB;
constexpr uint64_t kMinPieceRequestCost = 128 * kKiB;
constexpr size_t kMaxQueuedResponseBytes = 16 * kMiB;
constexpr size_t kMaxErrorMessageSize = 64 * kKiB;
// Longer than the caller's idle timeout, so that a live caller closes first and never races with this one.
constexpr Duration kIdleTimeout = 10min;

}  // namespace

// The state of an accepted connection that its calls share. It outlives the connection.
struct RpcServer::Peer {
  Semaphore request_budget{kRequestBytesPerConnection};
  SendQueue responses;
  bool is_connected = true;
  size_t running_call_count = 0;
  bool was_active = false;  // A call ended since the last idle check.
  // The unanswered calls of cancellable methods. Setting the value stops the handler.
  std::map<uint64_t, Future<bool>> stop_signals;
};

// An admitted request. It gets exactly one response, even if its handler is cancelled.
class RpcServer::IncomingCall {
 public:
  IncomingCall(Frame frame, const Connection& connection, std::shared_ptr<Peer> peer, Semaphore::Permit peer_permit,
               Semaphore::Permit class_permit)
      : method_id(frame.method_id),
        message(std::move(frame.message)),
        context{connection.get_peer_role(),
                connection.get_traffic_class(),
                flatten_chain(frame.payload),
                {},
                connection.can_send_files()},
        call_id_(frame.call_id),
        peer_(std::move(peer)),
        peer_permit_(std::move(peer_permit)),
        class_permit_(std::move(class_permit)) {
    ++peer_->running_call_count;
  }

  ~IncomingCall() {
    if (const auto signal = peer_->stop_signals.extract(call_id_)) signal.mapped().set(true);
    --peer_->running_call_count;
    peer_->was_active = true;
    if (is_response_expected()) fail({ErrorCode::kUnreachable, "the service stopped during the call"});
  }

  bool is_response_expected() const { return !has_responded_ && peer_->is_connected; }

  // Returns a signal that is set when the call is cancelled or has ended.
  Future<bool> make_stop_signal() { return peer_->stop_signals[call_id_]; }

  void respond(Frame response) {
    response.call_id = call_id_;
    if (is_response_expected()) peer_->responses.push(std::move(response), std::move(peer_permit_));
    has_responded_ = true;
  }

  void fail(const Status& error) {
    respond({.error_code = error.get_code(), .message = error.get_message().substr(0, kMaxErrorMessageSize)});
  }

  MethodId method_id;
  std::string message;
  CallContext context;

 private:
  uint64_t call_id_;
  bool has_responded_ = false;
  std::shared_ptr<Peer> peer_;
  Semaphore::Permit peer_permit_;
  Semaphore::Permit class_permit_;
};

RpcServer::RpcServer(NetworkInterface& interface) : interface_(interface) {
  for (size_t index = 0; index < kTrafficClassCount; ++index) request_budgets_.emplace_back(kRequestBytesPerClass);
  const auto handle_ping = [](std::string, CallContext&) -> Task<Result<std::string>> { co_return std::string(); };
  add_method({get_method_descriptor<proto::Ping>(), Role::kClient, handle_ping, scope_});
}

Status RpcServer::listen(Transport& transport, const Address& address) {
  const auto on_accept = [this](std::unique_ptr<Connection> connection) {
    scope_.spawn(serve_connection(std::move(connection)));
  };
  DCFS_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, transport.listen(address, on_accept));
  listeners_.push_back(std::move(listener));
  return {};
}

void RpcServer::add_method(Method method) {
  const MethodDescriptor& descriptor = method.descriptor;
  const auto [position, is_new] = methods_.emplace(descriptor.id, std::move(method));
  if (!is_new) {
    fail_check(fmt::format("method {} has the id of the registered method {}", descriptor.name,
                           position->second.descriptor.name));
  }
}

void RpcServer::remove_methods(const TaskScope& scope) {
  std::erase_if(methods_, [&](const auto& entry) { return &entry.second.scope == &scope; });
}

Task<> RpcServer::serve_connection(std::unique_ptr<Connection> connection) {
  const auto peer = std::make_shared<Peer>();
  Status error;
  Condition failed;
  const auto record_error = [&](Task<Status> task) -> Task<> {
    error = co_await task;
    failed.notify_all();
  };
  TaskScope scope;
  scope.spawn(record_error(peer->responses.run(*connection)));
  scope.spawn(record_error(receive_requests(*connection, peer)));
  while (error.is_ok()) {
    co_await failed.wait_until(get_deadline(kIdleTimeout));
    const bool is_active = std::exchange(peer->was_active, false) || peer->running_call_count > 0;
    if (!is_active) break;
  }
  DCFS_LOG_DEBUG("closing an accepted connection: {}", error.is_ok() ? "idle" : error.to_string());
  peer->is_connected = false;
  peer->responses.clear();
  for (const auto& [call_id, signal] : peer->stop_signals) signal.set(true);
}

Task<Status> RpcServer::receive_requests(Connection& connection, std::shared_ptr<Peer> peer) {
  const TrafficClass traffic_class = connection.get_traffic_class();
  const uint64_t min_cost = traffic_class == TrafficClass::kControl ? kMinControlRequestCost : kMinPieceRequestCost;
  Semaphore& class_budget = request_budgets_[static_cast<size_t>(traffic_class)];
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(Frame request, co_await connection.receive());
    if (request.method_id == get_method_descriptor<proto::CancelCall>().id) {
      if (const auto signal = peer->stop_signals.extract(request.call_id)) signal.mapped().set(true);
      continue;
    }
    const uint64_t cost = std::max<uint64_t>(request.get_size(), min_cost);
    co_await peer->responses.wait_until_drained_to(kMaxQueuedResponseBytes);
    Semaphore::Permit peer_permit = co_await peer->request_budget.acquire(cost);
    Semaphore::Permit class_permit = co_await class_budget.acquire(cost);
    auto call = std::make_unique<IncomingCall>(std::move(request), connection, peer, std::move(peer_permit),
                                               std::move(class_permit));
    if (interface_.inbound.try_transfer(traffic_class, call->context.request_payload.size())) {
      dispatch_call(std::move(call));
    } else {
      scope_.spawn(dispatch_after_throttle(std::move(call)));
    }
  }
}

Task<> RpcServer::dispatch_after_throttle(std::unique_ptr<IncomingCall> call) {
  co_await interface_.inbound.transfer(call->context.traffic_class, call->context.request_payload.size());
  dispatch_call(std::move(call));
}

Result<const RpcServer::Method*> RpcServer::find_method(MethodId id, Role caller_role) const {
  const auto position = methods_.find(id);
  if (position == methods_.end()) return make_error(ErrorCode::kUnavailable, "method {:016x} is not registered", id);
  const Method& method = position->second;
  if (caller_role < method.minimum_role) {
    return make_error(ErrorCode::kPermissionDenied, "{} requires the {} role, but the caller has the {} role",
                      method.descriptor.name, get_role_name(method.minimum_role), get_role_name(caller_role));
  }
  return &method;
}

void RpcServer::dispatch_call(std::unique_ptr<IncomingCall> call) {
  const Result<const Method*> method = find_method(call->method_id, call->context.caller_role);
  if (!method.is_ok()) return call->fail(method.get_status());
  const bool is_cancellable = (*method)->on_cancellation == OnCancellation::kStop;
  (*method)->scope.spawn(is_cancellable ? run_until_cancelled(**method, std::move(call))
                                        : run_handler(**method, std::move(call)));
}

Task<> RpcServer::run_until_cancelled(const Method& method, std::unique_ptr<IncomingCall> call) {
  const Future<bool> stop_signal = call->make_stop_signal();
  TaskScope scope;
  scope.spawn(run_handler(method, std::move(call)));
  co_await stop_signal.wait();
}

Task<> RpcServer::run_handler(const Method& method, std::unique_ptr<IncomingCall> call) {
  const TrafficClass traffic_class = call->context.traffic_class;
  Result<std::string> message = co_await method.handler(std::move(call->message), call->context);
  if (!message.is_ok()) co_return call->fail(message.get_status());
  if (!call->is_response_expected()) co_return;

  Frame response{.message = std::move(*message), .payload = std::move(call->context.response_payload)};
  if (const Status status = check_frame_size(response.message.size(), get_total_size(response.payload));
      !status.is_ok()) {
    call->fail(status.add_context("response to " + method.descriptor.name));
  } else if (interface_.outbound.try_transfer(traffic_class, get_total_size(response.payload))) {
    call->respond(std::move(response));
  } else {
    co_await interface_.outbound.transfer(traffic_class, get_total_size(response.payload));
    call->respond(std::move(response));
  }
}

}  // namespace dcfs
