#pragma once

#include <functional>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/task_scope.h"
#include "runtime/transport.h"

// A method is a Protobuf message type with nested Request and Response types. Bulk data travels beside them as a
// payload, which is neither parsed nor copied. A received payload is one Buffer::allocate allocation.
namespace dcfs {

inline constexpr size_t kMaxMessageSize = 16 * kMiB;
inline constexpr size_t kMaxPayloadSize = 16 * kMiB;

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
};

// Makes and receives calls on one executor. It connects on demand, with separate connections for control traffic,
// client reads, client writes and background traffic. It never retries a call.
class RpcEndpoint {
 public:
  // `network_bandwidth` limits sent and received payload bytes per second, separately. 0 means unlimited.
  explicit RpcEndpoint(Transport& transport, uint64_t network_bandwidth = 0);
  ~RpcEndpoint();

  Status listen(const Address& address);

  // Returns the handler's result, or kTimeout, kUnreachable, kPermissionDenied, or kUnavailable if the peer has not
  // registered the method. Cancelling a call does not cancel its handler.
  template <typename Method>
  Task<Result<typename Method::Response>> call(Address address, typename Method::Request request,
                                               CallOptions options = {});
  template <typename Method>
  Task<Result<Reply<Method>>> call_with_payload(Address address, typename Method::Request request, BufferChain payload,
                                                CallOptions options);
};

// A set of handlers on an endpoint. Destruction unregisters them and cancels the running ones, so declare it after
// the members that they use. Handlers run concurrently, and start in the order of arrival on each connection.
class RpcService {
 public:
  template <typename Method>
  using Handler = std::function<Task<Result<typename Method::Response>>(typename Method::Request, CallContext&)>;

  explicit RpcService(RpcEndpoint& endpoint);
  ~RpcService();

  template <typename Method>
  void add_method(Role minimum_role, Handler<Method> handler);
};

}  // namespace dcfs
