#include "cluster/routing/route.h"

#include <algorithm>

#include "common/timeouts.h"
#include "proto/credentials.pb.h"
#include "proto/relay.pb.h"

namespace dcfs {

Status check_forwardable(MethodId method_id) {
  for (const auto* method :
       {&get_method_descriptor<proto::ForwardCall>(), &get_method_descriptor<proto::RelayLeaderCall>()}) {
    if (method_id == method->id)
      return make_error(ErrorCode::kInvalidArgument, "method_id names {}, which cannot be forwarded", method->name);
  }
  return {};
}

Task<Result<std::string>> call_indirectly(RpcEndpoint& endpoint, Route route, MethodId method_id, std::string message,
                                          Duration timeout) {
  proto::ForwardCall::Request request;
  request.set_address(route.destination);
  request.set_method_id(method_id);
  request.set_message(std::move(message));
  request.set_timeout_ms(std::clamp<int64_t>(timeout / 1ms, 0, std::numeric_limits<uint32_t>::max()));
  DCFS_CO_ASSIGN_OR_RETURN(auto response,
                           co_await endpoint.call<proto::ForwardCall>(route.relay, std::move(request), {timeout}));
  co_return std::move(*response.mutable_message());
}

Task<Result<std::string>> forward_on_route(RpcEndpoint& endpoint, Route route, MethodId method_id, std::string message,
                                           Role caller_role, Duration timeout) {
  if (route.relay.empty())
    co_return co_await endpoint.forward_call(route.destination, method_id, std::move(message), caller_role, {timeout});
  // The next server sees only the role of this one.
  DCFS_CO_RETURN_IF_ERROR(endpoint.check_may_call(method_id, caller_role));
  co_return co_await call_indirectly(endpoint, std::move(route), method_id, std::move(message), timeout);
}

Task<Result<proto::ForwardCall::Response>> forward_call(RpcEndpoint& endpoint, const ClusterMap& map,
                                                        proto::ForwardCall::Request request,
                                                        const CallContext& context) {
  const Role caller_role = context.caller_role;
  DCFS_CO_RETURN_IF_ERROR(check_forwardable(request.method_id()));
  const auto is_destination = [&](const auto& entry) {
    return entry.second.address() == request.address() ||
           (caller_role == Role::kServer && entry.second.data_address() == request.address());
  };
  if (std::ranges::none_of(map.get_servers().get_records(), is_destination)) {
    co_return make_error(ErrorCode::kUnavailable, "address '{}' is not in the cluster map", request.address());
  }
  const Duration timeout = std::min<Duration>(request.timeout_ms() * 1ms, timeouts::kMaxLongPollDuration * 2);
  proto::ForwardCall::Response response;
  if (caller_role == Role::kTeam) {
    proto::RunForwardedCall::Request call;
    call.set_credential_id(context.credential_id);
    call.set_method_id(request.method_id());
    call.set_message(std::move(*request.mutable_message()));
    DCFS_CO_ASSIGN_OR_RETURN(
        auto reply, co_await endpoint.call<proto::RunForwardedCall>(request.address(), std::move(call), {timeout}));
    response.set_message(std::move(*reply.mutable_message()));
    co_return response;
  }
  DCFS_CO_ASSIGN_OR_RETURN(
      *response.mutable_message(),
      co_await endpoint.forward_call(request.address(), request.method_id(), std::move(*request.mutable_message()),
                                     caller_role, {timeout}));
  co_return response;
}

}  // namespace dcfs
