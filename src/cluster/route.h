#pragma once

#include <algorithm>
#include <limits>

#include "cluster/cluster_map.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// How to reach an endpoint of a server. A leader that has a quorum can still be cut off from other processes.
struct Route {
  auto operator<=>(const Route&) const = default;

  Address destination;
  Address relay;  // The server that forwards the calls. Empty if they are direct.
};

template <typename Method>
Task<Result<typename Method::Response>> call_on_route(RpcEndpoint& endpoint, Route route,
                                                      typename Method::Request request, Duration timeout) {
  if (route.relay.empty()) co_return co_await endpoint.call<Method>(route.destination, std::move(request), {timeout});
  proto::ForwardCall::Request forwarded;
  forwarded.set_address(route.destination);
  forwarded.set_method_id(get_method_descriptor<Method>().id);
  forwarded.set_message(request.SerializeAsString());
  forwarded.set_timeout_ms(std::clamp<int64_t>(timeout / 1ms, 0, std::numeric_limits<uint32_t>::max()));
  DCFS_CO_ASSIGN_OR_RETURN(const auto reply,
                           co_await endpoint.call<proto::ForwardCall>(route.relay, std::move(forwarded), {timeout}));
  typename Method::Response response;
  if (response.ParseFromString(reply.message())) co_return response;
  co_return make_error(ErrorCode::kCorruption, "the response that {} forwarded is malformed", route.relay);
}

// The relay's side of a route.
Task<Result<proto::ForwardCall::Response>> forward_call(RpcEndpoint& endpoint, const ClusterMap& map,
                                                        proto::ForwardCall::Request request, Role caller_role);

}  // namespace dcfs
