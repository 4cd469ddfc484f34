#include "cluster/route.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs {

Task<Result<proto::ForwardCall::Response>> forward_call(RpcEndpoint& endpoint, const ClusterMap& map,
                                                        proto::ForwardCall::Request request, Role caller_role) {
  if (request.method_id() == get_method_descriptor<proto::ForwardCall>().id) {
    co_return Status(ErrorCode::kInvalidArgument, "method_id names ForwardCall itself");
  }
  const auto is_destination = [&](const auto& entry) {
    return entry.second.address() == request.address() ||
           (caller_role == Role::kServer && entry.second.data_address() == request.address());
  };
  if (std::ranges::none_of(map.get_servers().get_records(), is_destination)) {
    co_return make_error(ErrorCode::kUnavailable, "address '{}' is not in the cluster map", request.address());
  }
  const Duration timeout = std::min<Duration>(request.timeout_ms() * 1ms, timeouts::kMaxLongPollDuration * 2);
  proto::ForwardCall::Response response;
  DCFS_CO_ASSIGN_OR_RETURN(
      *response.mutable_message(),
      co_await endpoint.forward_call(request.address(), request.method_id(), std::move(*request.mutable_message()),
                                     caller_role, {timeout}));
  co_return response;
}

}  // namespace dcfs
