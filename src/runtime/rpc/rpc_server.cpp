#include "runtime/rpc/rpc_server.h"

#include <algorithm>
#include <atomic>
#include <deque>

#include "common/log.h"
#include "common/timeouts.h"
#include "proto/rpc.pb.h"
#include "runtime/async/shared_semaphore.h"
#include "runtime/rpc/send_queue.h"

namespace dcfs {
namespace {

// A request is charged its size, but at least a minimum, from its admission until its response is sent. Control
// requests may be long polls, so a connection can have 16,384 of them. A piece request usually has a large response,
// so a connection can have 512.
constexpr uint64_t kRequestBytesPerConnection = 64 * kMiB;
constexpr uint64_t kMinControlRequestCost = 4 * kKiB;
constexpr uint64_t kMinPieceRequestCost = 128 * kKiB;
constexpr size_t kMaxQueuedResponseBytes = 16 * kMiB;
constexpr size_t kMaxErrorMessageSize = 64 * kKiB;
// A connection is read past the requests that wait for admission, up to this size, so that cancellations reach them.
constexpr uint64_t kMaxWaitingRequestBytes = kMiB;
constexpr uint64_t kMinWaitingRequestCost = 256;

Frame make_cancelled_response(uint64_t call_id) {
  return {.call_id = call_id, .error_code = ErrorCode::kInterrupted, .message = "the call was cancelled"};
}

}  // namespace

// What the servers of an EndpointGroup share. Thread-safe.
struct RpcServer::Admission {
  Admission() {
    for (size_t index = 0; index < kTrafficClassCount; ++index) request_budgets.emplace_back(kRequestBytesPerClass);
  }

  // By traffic class. It also counts the calls of closed connections, whose handlers keep running.
  std::deque<SharedSemaphore> request_budgets;
  std::atomic<uint64_t> connection_count = 0;
};

// The state of an accepted connection that its calls share. It outlives the connection.
struct RpcServer::Peer {
  struct WaitingRequest {
    Frame frame;
    Semaphore::Permit permit;
  };

  // A cancelled call is still answered, which tells the caller's connection that the request's memory is free.
  void cancel_call(uint64_t call_id) {
    if (const auto signal = stop_signals.extract(call_id)) {
      signal.mapped().set(true);
    } else if (auto request = waiting_requests.extract(call_id)) {
      responses.push(make_cancelled_response(call_id), std::move(request.mapped().permit));
    } else {
      responses.replace_frame(make_cancelled_response(call_id));
    }
  }

  PeerIdentity identity;
  uint64_t connection_id = 0;
  Semaphore waiting_budget{kMaxWaitingRequestBytes};
  std::multimap<uint64_t, WaitingRequest> waiting_requests;  // By call id, which is the order of arrival.
  Condition request_arrived;
  Semaphore request_budget{kRequestBytesPerConnection};
  SendQueue responses;
  bool is_connected = true;
  // The unanswered calls of cancellable methods. Setting the value stops the handler.
  std::map<uint64_t, Future<bool>> stop_signals;
};

// An admitted request. It gets exactly one response, even if its handler is cancelled.
class RpcServer::IncomingCall {
 public:
  IncomingCall(Frame frame, const Connection& connection, std::shared_ptr<Peer> peer, Semaphore::Permit peer_permit,
               SharedSemaphore::Permit class_permit)
      : method_id(frame.method_id),
        message(std::move(frame.message)),
        context{connection.get_peer_role(), connection.get_traffic_class(), flatten_chain(frame.payload)},
        call_id_(frame.call_id),
        peer_(std::move(peer)),
        peer_permit_(std::move(peer_permit)),
        class_permit_(std::move(class_permit)) {}

  ~IncomingCall() {
    if (const auto signal = peer_->stop_signals.extract(call_id_)) signal.mapped().set(true);
    if (is_response_expected()) fail({ErrorCode::kUnreachable, "the service stopped during the call"});
  }

  const PeerIdentity& get_peer_identity() const { return peer_->identity; }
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
  SharedSemaphore::Permit class_permit_;
};

RpcServer::RpcServer(NetworkInterface& interface) : interface_(interface), admission_(std::make_shared<Admission>()) {
  // receive_requests() answers a Ping without admission. The registration lets one be forwarded.
  const auto handle_ping = [](std::string, CallContext&) -> Task<Result<std::string>> { co_return std::string(); };
  add_method({get_method_descriptor<proto::Ping>(), Role::kTeam, handle_ping, scope_});
}

void RpcServer::add_connection(std::unique_ptr<Connection> connection) {
  if (authorize_peer(connection->get_peer_identity()).get_code() == ErrorCode::kUnavailable) return;
  const TrafficClass traffic_class = connection->get_traffic_class();
  scope_.spawn(serve_connection(std::move(connection)), traffic_class);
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
  Status error;
  Condition failed;
  // After a partition during which the caller was idle, only this side knows that TCP has backed off. A paced caller
  // then sends less than a frame, because its grant is held up too.
  connection->set_arrival_handler([&, &transport_connection = *connection, last_arrival_time = get_time()]() mutable {
    const TimePoint now = get_time();
    if (now < std::exchange(last_arrival_time, now) + timeouts::kStallTimeout) return;
    if (transport_connection.get_delivery_state() != DeliveryState::kStalled) return;
    error = {ErrorCode::kUnreachable, "a response would wait for the retransmission of an earlier frame"};
    failed.notify_all();
  });
  const PeerIdentity identity = connection->get_peer_identity();
  connection = interface_.wrap_connection(std::move(connection));
  const auto peer = std::make_shared<Peer>();
  peer->identity = identity;
  peer->connection_id = ++admission_->connection_count;
  const auto record_error = [&](Task<Status> task) -> Task<> {
    error = co_await task;
    failed.notify_all();
  };
  TaskScope scope;
  scope.spawn(record_error(peer->responses.run(*connection)));
  scope.spawn(record_error(receive_requests(*connection, *peer)));
  scope.spawn(admit_requests(*connection, peer));
  while (error.is_ok()) co_await failed.wait();
  scope.cancel();
  DCFS_LOG_DEBUG("closing an accepted connection: {}", error.to_string());
  peer->waiting_requests.clear();
  peer->is_connected = false;
  peer->responses.clear();
  for (const auto& [call_id, signal] : peer->stop_signals) signal.set(true);
}

Task<Status> RpcServer::receive_requests(Connection& connection, Peer& peer) {
  while (true) {
    // The next frame's payload is not allocated while the waiting requests exceed their budget.
    if (peer.waiting_budget.get_used_units() >= kMaxWaitingRequestBytes) co_await peer.waiting_budget.acquire();
    DCFS_CO_ASSIGN_OR_RETURN(Frame request, co_await connection.receive());
    const uint64_t call_id = request.call_id;
    if (request.method_id == get_method_descriptor<proto::CancelCall>().id) {
      peer.cancel_call(call_id);
      continue;
    }
    Semaphore::Permit permit =
        co_await peer.waiting_budget.acquire(std::max(request.get_size(), kMinWaitingRequestCost));
    if (request.method_id == get_method_descriptor<proto::Ping>().id) {
      peer.responses.push({.call_id = call_id}, std::move(permit));
    } else {
      peer.waiting_requests.emplace(call_id, Peer::WaitingRequest{std::move(request), std::move(permit)});
      peer.request_arrived.notify_all();
    }
  }
}

Task<> RpcServer::admit_requests(const Connection& connection, std::shared_ptr<Peer> peer) {
  const TrafficClass traffic_class = connection.get_traffic_class();
  const uint64_t min_cost = traffic_class == TrafficClass::kControl ? kMinControlRequestCost : kMinPieceRequestCost;
  SharedSemaphore& class_budget = admission_->request_budgets[static_cast<size_t>(traffic_class)];
  auto& requests = peer->waiting_requests;
  while (true) {
    while (requests.empty()) co_await peer->request_arrived.wait();
    const uint64_t call_id = requests.begin()->first;
    const uint64_t cost = std::max<uint64_t>(requests.begin()->second.frame.get_size(), min_cost);
    co_await peer->responses.wait_until_drained_to(kMaxQueuedResponseBytes);
    Semaphore::Permit peer_permit = co_await peer->request_budget.acquire(cost);
    SharedSemaphore::Permit class_permit = co_await class_budget.acquire(cost);
    if (auto request = requests.extract(call_id)) {
      auto call = std::make_unique<IncomingCall>(std::move(request.mapped().frame), connection, peer,
                                                 std::move(peer_permit), std::move(class_permit));
      call->context.connection_id = peer->connection_id;
      call->context.credential_id = peer->identity.get_credential_id();
      call->context.admission_cost = cost;
      dispatch_call(std::move(call));
    }
  }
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

std::vector<MethodDescriptor> RpcServer::list_methods() const {
  std::vector<MethodDescriptor> descriptors;
  descriptors.reserve(methods_.size());
  for (const auto& [id, method] : methods_) descriptors.push_back(method.descriptor);
  return descriptors;
}

Status RpcServer::authorize_peer(const PeerIdentity& identity) const {
  if (peer_authorizer_) return peer_authorizer_(identity);
  return identity.role == Role::kTeam ? Status(ErrorCode::kUnavailable, "the server has no cluster map yet") : Status();
}

void RpcServer::dispatch_call(std::unique_ptr<IncomingCall> call) {
  if (const Status status = authorize_peer(call->get_peer_identity()); !status.is_ok()) return call->fail(status);
  const Result<const Method*> method = find_method(call->method_id, call->context.caller_role);
  if (!method.is_ok()) return call->fail(method.get_status());
  TaskScope& scope = (*method)->scope;
  if ((*method)->on_cancellation == OnCancellation::kContinue)
    return scope.spawn(run_handler(**method, std::move(call)));
  Future<bool> stop_signal = call->make_stop_signal();
  scope.spawn(run_until_cancelled(**method, std::move(call), std::move(stop_signal)));
}

Task<> RpcServer::run_until_cancelled(const Method& method, std::unique_ptr<IncomingCall> call,
                                      Future<bool> stop_signal) {
  if (stop_signal.is_ready()) co_return;
  TaskScope scope;
  scope.spawn(run_handler(method, std::move(call)));
  co_await stop_signal.wait();
}

Task<> RpcServer::run_handler(const Method& method, std::unique_ptr<IncomingCall> call) {
  const TrafficClass traffic_class = call->context.traffic_class;
  interface_.get_link().inbound_meter.count_payload(traffic_class, call->context.request_payload.size());
  Result<std::string> message = co_await method.handler(std::move(call->message), call->context);
  if (!message.is_ok()) co_return call->fail(message.get_status());
  if (!call->is_response_expected()) co_return;

  Frame response{.message = std::move(*message), .payload = std::move(call->context.response_payload)};
  if (const Status status = check_frame_size(response.message.size(), get_total_size(response.payload));
      !status.is_ok()) {
    call->fail(status.add_context("response to " + method.descriptor.name));
  } else {
    interface_.get_link().outbound_meter.count_payload(traffic_class, get_total_size(response.payload));
    call->respond(std::move(response));
  }
}

}  // namespace dcfs
