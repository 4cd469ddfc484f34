#include "runtime/rpc/rpc.h"

#include <algorithm>
#include <map>

#include "runtime/rpc/network_interface.h"
#include "runtime/rpc/peer_health.h"
#include "runtime/rpc/rpc_channel.h"
#include "runtime/rpc/rpc_server.h"

namespace dcfs {

struct RpcEndpoint::State {
  using ChannelKey = std::pair<Address, TrafficClass>;

  explicit State(Transport& endpoint_transport) : transport(endpoint_transport) {}

  std::shared_ptr<RpcChannel> get_channel(const ChannelKey& key) {
    std::shared_ptr<RpcChannel>& channel = channels[key];
    if (!channel || !channel->is_accepting_calls()) {
      channel = std::make_shared<RpcChannel>(key.first, key.second, [this, key] { return get_channel(key); });
      scope.spawn(run_channel(key, channel), TrafficClass::kControl);
    }
    return channel;
  }

  Task<> run_channel(ChannelKey key, std::shared_ptr<RpcChannel> channel) {
    co_await channel->run(transport, interface, *peer_health);
    const auto position = channels.find(key);
    if (position != channels.end() && position->second == channel) channels.erase(position);
  }

  Task<Result<Frame>> send_request(const Address& address, Frame request, CallOptions options) {
    if (address.empty()) co_return Status(ErrorCode::kUnreachable, "the server has no known address");
    const TimePoint deadline = get_deadline(options.timeout);
    const size_t payload_size = get_total_size(request.payload);
    DCFS_CO_RETURN_IF_ERROR(check_frame_size(request.message.size(), payload_size));
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "not sent within {}", format_duration(options.timeout));
    }
    interface.get_link().outbound_meter.count_payload(options.traffic_class, payload_size);
    const std::shared_ptr<RpcChannel> channel = get_channel({address, options.traffic_class});
    co_return co_await channel->call(std::move(request), deadline);
  }

  Transport& transport;
  std::shared_ptr<PeerHealth> peer_health = std::make_shared<PeerHealth>();
  NetworkInterface interface;
  RpcServer server{interface};
  Listener::AcceptFunction on_accept;
  std::vector<std::unique_ptr<Listener>> listeners;
  std::map<ChannelKey, std::shared_ptr<RpcChannel>> channels;
  TaskScope scope;
};

RpcEndpoint::RpcEndpoint(Transport& transport, uint64_t network_bandwidth)
    : state_(std::make_unique<State>(transport)) {
  set_network_bandwidth(network_bandwidth);
}

RpcEndpoint::~RpcEndpoint() = default;

Status RpcEndpoint::listen(const Address& address) {
  NetworkLink& link = get_link();
  link.outbound.configure_for_server();
  link.inbound.configure_for_server();
  const auto on_accept = [this](std::unique_ptr<Connection> connection) {
    if (state_->on_accept) return state_->on_accept(std::move(connection));
    serve_connection(std::move(connection));
  };
  DCFS_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, state_->transport.listen(address, on_accept));
  state_->listeners.push_back(std::move(listener));
  return {};
}

const std::shared_ptr<PeerHealth>& RpcEndpoint::get_peer_health() const { return state_->peer_health; }

void RpcEndpoint::share_process_state(const RpcEndpoint& other) {
  state_->peer_health = other.state_->peer_health;
  state_->interface.link_scheduler = std::make_unique<LinkScheduler>(other.state_->interface.link_scheduler->link);
}

void RpcEndpoint::share_server_state(const RpcEndpoint& other) {
  share_process_state(other);
  state_->server.share_admission(other.state_->server);
  state_->interface.throttle = other.state_->interface.throttle;
}

void RpcEndpoint::set_peer_authorizer(std::function<Status(const PeerIdentity&)> authorizer) {
  state_->server.set_peer_authorizer(std::move(authorizer));
}

std::array<uint8_t, 32> RpcEndpoint::derive_server_secret() const { return state_->transport.derive_server_secret(); }

std::vector<MethodDescriptor> RpcEndpoint::list_methods() const { return state_->server.list_methods(); }

Task<Result<std::string>> RpcEndpoint::run_team_call(CredentialId credential_id, MethodId method_id,
                                                     std::string message) {
  DCFS_CO_ASSIGN_OR_RETURN(const RpcServer::Method* method, state_->server.find_method(method_id, Role::kTeam));
  CallContext context{.caller_role = Role::kTeam, .credential_id = credential_id};
  const detail::SerializedHandler handler = method->handler;
  co_return co_await handler(std::move(message), context);
}

void RpcEndpoint::set_accept_function(Listener::AcceptFunction on_accept) { state_->on_accept = std::move(on_accept); }

void RpcEndpoint::serve_connection(std::unique_ptr<Connection> connection) {
  state_->server.add_connection(std::move(connection));
}

void RpcEndpoint::set_network_bandwidth(uint64_t network_bandwidth) {
  state_->interface.throttle->set_bandwidth(network_bandwidth);
}

NetworkLink& RpcEndpoint::get_link() const { return state_->interface.get_link(); }

LinkLoad RpcEndpoint::measure_link_load(TrafficClass traffic_class) const {
  const TimePoint now = get_time();
  return {get_link().inbound_meter.measure_load(traffic_class, now),
          get_link().outbound_meter.measure_load(traffic_class, now)};
}

uint64_t RpcEndpoint::get_sent_payload_bytes(TrafficClass traffic_class) const {
  return get_link().outbound_meter.get_payload_bytes(traffic_class);
}

uint64_t RpcEndpoint::get_received_payload_bytes(TrafficClass traffic_class) const {
  return get_link().inbound_meter.get_payload_bytes(traffic_class);
}

uint64_t RpcEndpoint::get_late_payload_bytes(TrafficClass traffic_class) const {
  return get_link().inbound_meter.get_late_payload_bytes(traffic_class);
}

Task<Result<Buffer>> RpcEndpoint::call_method(const Address& address, const MethodDescriptor& method,
                                              const google::protobuf::MessageLite& request, BufferChain payload,
                                              CallOptions options, google::protobuf::MessageLite& response) {
  Frame request_frame{.method_id = method.id, .message = request.SerializeAsString(), .payload = std::move(payload)};
  Result<Frame> frame = co_await state_->send_request(address, std::move(request_frame), options);
  if (!frame.is_ok()) co_return frame.get_status().add_context(fmt::format("{} at {}", method.name, address));
  if (frame->error_code != ErrorCode::kOk) co_return Status(frame->error_code, std::move(frame->message));
  if (!response.ParseFromString(frame->message)) {
    co_return make_error(ErrorCode::kCorruption, "{} at {}: the response is malformed", method.name, address);
  }
  co_return flatten_chain(frame->payload);
}

void RpcEndpoint::prioritize_peer(const Address& address) { state_->transport.prioritize_peer(address); }

Task<bool> RpcEndpoint::probe_listener(Address address) { return state_->transport.probe_listener(std::move(address)); }

Task<bool> RpcEndpoint::probe_accept(Address address) { return state_->transport.probe_accept(std::move(address)); }

Status RpcEndpoint::check_may_call(MethodId method_id, Role caller_role) const {
  return state_->server.find_method(method_id, caller_role).get_status();
}

Task<Result<std::string>> RpcEndpoint::forward_call(Address address, MethodId method_id, std::string message,
                                                    Role caller_role, CallOptions options) {
  if (caller_role == Role::kTeam)
    co_return Status(ErrorCode::kPermissionDenied, "the destination would not see the team credential");
  if (caller_role != Role::kServer) DCFS_CO_RETURN_IF_ERROR(check_may_call(method_id, caller_role));
  DCFS_CO_ASSIGN_OR_RETURN(
      Frame response,
      co_await state_->send_request(address, {.method_id = method_id, .message = std::move(message)}, options));
  if (response.error_code != ErrorCode::kOk) co_return Status(response.error_code, std::move(response.message));
  co_return std::move(response.message);
}

RpcService::RpcService(RpcEndpoint& endpoint) : server_(endpoint.state_->server) {}

// The running handlers refer to their registrations, so they are cancelled first.
RpcService::~RpcService() {
  scope_.cancel();
  server_.remove_methods(scope_);
}

void RpcService::add_serialized_method(const MethodDescriptor& method, Role minimum_role,
                                       OnCancellation on_cancellation, detail::SerializedHandler handler) {
  server_.add_method({method, minimum_role, std::move(handler), scope_, on_cancellation});
}

}  // namespace dcfs
