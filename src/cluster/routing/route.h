#pragma once

#include <algorithm>
#include <limits>

#include "cluster/map/cluster_map.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// How to reach an endpoint of a server. A leader that has a quorum can still be cut off from other processes.
struct Route {
  auto operator<=>(const Route&) const = default;

  Address destination;
  Address relay;  // The server that forwards the calls. Empty if they are direct.
};

// Refuses the methods that forward a call, because the second server would do that with the role of the first.
Status check_forwardable(MethodId method_id);

// Requires a `route` with a relay.
Task<Result<std::string>> call_indirectly(RpcEndpoint& endpoint, Route route, MethodId method_id, std::string message,
                                          Duration timeout);

template <typename Method>
Task<Result<typename Method::Response>> call_on_route(RpcEndpoint& endpoint, Route route,
                                                      typename Method::Request request, Duration timeout) {
  if (route.relay.empty()) co_return co_await endpoint.call<Method>(route.destination, std::move(request), {timeout});
  DCFS_CO_ASSIGN_OR_RETURN(const std::string reply,
                           co_await call_indirectly(endpoint, route, get_method_descriptor<Method>().id,
                                                    request.SerializeAsString(), timeout));
  typename Method::Response response;
  if (response.ParseFromString(reply)) co_return response;
  co_return make_error(ErrorCode::kCorruption, "the response that {} forwarded is malformed", route.relay);
}

// Like call_on_route(), for a peer that has `caller_role`, with serialized messages.
Task<Result<std::string>> forward_on_route(RpcEndpoint& endpoint, Route route, MethodId method_id, std::string message,
                                           Role caller_role, Duration timeout);

// The relay's side of a route.
Task<Result<proto::ForwardCall::Response>> forward_call(RpcEndpoint& endpoint, const ClusterMap& map,
                                                        proto::ForwardCall::Request request,
                                                        const CallContext& context);

}  // namespace dcfs
