#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/async/task_scope.h"
#include "runtime/rpc/transport.h"

// A method is a Protobuf message type with nested Request and Response types. Bulk data travels beside them as a
// payload, which is neither parsed nor copied. A received payload is one Buffer::allocate allocation.
namespace dcfs {

class PeerHealth;
class RpcServer;
struct LinkLoad;
struct NetworkLink;

// An endpoint stops receiving the requests of a traffic class while its running calls cost this much.
inline constexpr uint64_t kRequestBytesPerClass = kGiB;

struct CallOptions {
  Duration timeout = 5s;
  TrafficClass traffic_class = TrafficClass::kControl;
};

template <typename Method>
struct Reply {
  Method::Response response;
  Buffer payload;
};

// The state of one incoming call. It lives until the handler ends.
struct CallContext {
  Role caller_role = Role::kClient;
  TrafficClass traffic_class = TrafficClass::kControl;
  Buffer request_payload;
  BufferChain response_payload;
  uint64_t connection_id = 0;      // Unique within the endpoint and its EndpointGroup.
  uint64_t admission_cost = 0;     // What the call takes of kRequestBytesPerClass.
  CredentialId credential_id = 0;  // Not 0 if `caller_role` is kTeam.
};

// What becomes of a running handler when its caller stops waiting, or its connection closes. kStop frees the queues
// of a drive from abandoned reads. A request whose handler has not started is dropped in either case.
enum class OnCancellation { kContinue, kStop };

namespace detail {

// Maps a serialized request to a serialized response.
using SerializedHandler = std::function<Task<Result<std::string>>(std::string, CallContext&)>;

}  // namespace detail

// Makes and receives calls on one executor. It connects on demand, with one connection per peer and traffic class, and
// never retries a call. It must outlive its calls and services, and its transport must outlive it.
class RpcEndpoint {
 public:
  // `network_bandwidth` is that of its NetworkThrottle.
  explicit RpcEndpoint(Transport& transport, uint64_t network_bandwidth = 0);
  ~RpcEndpoint();

  Status listen(const Address& address);
  void set_network_bandwidth(uint64_t network_bandwidth);
  const std::shared_ptr<PeerHealth>& get_peer_health() const;
  // Adopts the peer health and the link rates of another endpoint of this process, which may belong to another thread.
  // Call it before this endpoint has any connection.
  void share_process_state(const RpcEndpoint& other);
  // Also adopts its request budgets and its network throttle.
  void share_server_state(const RpcEndpoint& other);
  // Passes accepted connections to `on_accept` instead of serve_connection(), unless it is empty.
  void set_accept_function(Listener::AcceptFunction on_accept);
  void serve_connection(std::unique_ptr<Connection> connection);
  // Unless it is empty, `authorizer` runs before each incoming call. If it returns kUnavailable for a new connection,
  // that is closed. Without one, all peers with Role::kTeam get that result.
  void set_peer_authorizer(std::function<Status(const PeerIdentity&)> authorizer);
  // See Transport::derive_server_secret.
  std::array<uint8_t, 32> derive_server_secret() const;
  std::vector<MethodDescriptor> list_methods() const;
  // Runs a method of this endpoint for the holder of a team credential, with serialized messages.
  Task<Result<std::string>> run_team_call(CredentialId credential_id, MethodId method_id, std::string message);

  // Returns the handler's result, or kTimeout, kUnreachable, kPermissionDenied, or kUnavailable if the peer has not
  // registered the method. If the call is cancelled or times out, a request that is still queued is not sent, and a
  // handler keeps running unless it was added with OnCancellation::kStop.
  template <typename Method>
  Task<Result<typename Method::Response>> call(Address address, typename Method::Request request,
                                               CallOptions options = {}) {
    typename Method::Response response;
    DCFS_CO_RETURN_IF_ERROR(
        co_await call_method(address, get_method_descriptor<Method>(), request, {}, options, response));
    co_return std::move(response);
  }

  template <typename Method>
  Task<Result<Reply<Method>>> call_with_payload(Address address, typename Method::Request request, BufferChain payload,
                                                CallOptions options) {
    Reply<Method> reply;
    DCFS_CO_ASSIGN_OR_RETURN(reply.payload, co_await call_method(address, get_method_descriptor<Method>(), request,
                                                                 std::move(payload), options, reply.response));
    co_return std::move(reply);
  }

  // See Transport::prioritize_peer.
  void prioritize_peer(const Address& address);
  // See Transport::probe_listener.
  Task<bool> probe_listener(Address address);
  // See Transport::probe_accept.
  Task<bool> probe_accept(Address address);

  // Fails unless this endpoint serves the method, and `caller_role` may call it.
  Status check_may_call(MethodId method_id, Role caller_role) const;
  // Makes a call for a peer that has `caller_role`, with serialized messages. The destination sees the role of this
  // endpoint, so unless the peer is a server, the method must be one that this endpoint serves and the peer may call.
  Task<Result<std::string>> forward_call(Address address, MethodId method_id, std::string message, Role caller_role,
                                         CallOptions options);

  LinkLoad measure_link_load(TrafficClass traffic_class) const;
  // The totals over the requests and responses of all endpoints that share this one's link.
  uint64_t get_sent_payload_bytes(TrafficClass traffic_class) const;
  uint64_t get_received_payload_bytes(TrafficClass traffic_class) const;
  // The part of the received bytes that answered calls which had been cancelled or had timed out.
  uint64_t get_late_payload_bytes(TrafficClass traffic_class) const;
  NetworkLink& get_link() const;

 private:
  friend class RpcService;
  struct State;

  // Fills `response` and returns the response payload.
  Task<Result<Buffer>> call_method(const Address& address, const MethodDescriptor& method,
                                   const google::protobuf::MessageLite& request, BufferChain payload,
                                   CallOptions options, google::protobuf::MessageLite& response);

  std::unique_ptr<State> state_;
};

// A set of handlers on an endpoint. Destruction unregisters them and cancels the running ones, so declare it after
// the members that they use. Their callers get kUnreachable. Handlers run concurrently, and start in the order of
// arrival on each connection.
class RpcService {
 public:
  template <typename Method>
  using Handler = std::function<Task<Result<typename Method::Response>>(typename Method::Request, CallContext&)>;

  explicit RpcService(RpcEndpoint& endpoint);
  ~RpcService();

  template <typename Method>
  void add_method(Role minimum_role, Handler<Method> handler,
                  OnCancellation on_cancellation = OnCancellation::kContinue) {
    add_serialized_method(
        get_method_descriptor<Method>(), minimum_role, on_cancellation,
        [handler = std::move(handler)](std::string message, CallContext& context) -> Task<Result<std::string>> {
          typename Method::Request request;
          if (!request.ParseFromString(message)) {
            co_return make_error(ErrorCode::kInvalidArgument, "malformed {}", request.GetTypeName());
          }
          const auto response = co_await handler(std::move(request), context);
          if (!response.is_ok()) co_return response.get_status();
          co_return response->SerializeAsString();
        });
  }

 private:
  void add_serialized_method(const MethodDescriptor& method, Role minimum_role, OnCancellation on_cancellation,
                             detail::SerializedHandler handler);

  RpcServer& server_;
  TaskScope scope_;
};

}  // namespace dcfs
