#pragma once

#include "cluster/cluster_client.h"

namespace dcfs {

// Returns how long to wait after the `refusal_count`th kOverloaded in a row.
Duration choose_overload_delay(uint32_t refusal_count);

// Calls `address`, and repeats the call after kOverloaded until `options.timeout` has passed. To the caller, a full
// queue is thereby only a long one.
template <typename Method>
Task<Result<Reply<Method>>> call_until_admitted(RpcEndpoint& endpoint, Address address,
                                                typename Method::Request request, BufferChain payload,
                                                CallOptions options) {
  for (uint32_t refusal_count = 1;; ++refusal_count) {
    auto reply = co_await endpoint.call_with_payload<Method>(address, request, payload, options);
    if (reply.get_code() != ErrorCode::kOverloaded) co_return reply;
    const Duration delay = choose_overload_delay(refusal_count);
    if (options.timeout <= delay) co_return reply;
    if (options.timeout != Duration::max()) options.timeout -= delay;
    co_await sleep_for(delay);
  }
}

// Returns the result of `call`, a request to `address`, the present data address of `server`, which is a record in the
// map of `cluster`. Cancels it and returns kUnreachable as soon as the server gets another address or goes down.
template <typename T>
Task<Result<T>> run_until_server_leaves(ClusterClient& cluster, const proto::ServerRecord& server, Address address,
                                        Task<Result<T>> call) {
  const bool was_up = server.state() == proto::UP;
  std::optional<Result<T>> result;
  Condition finished;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    result = co_await call;
    finished.notify_all();
  });
  scope.spawn([&]() -> Task<> {
    while (server.data_address() == address && (!was_up || server.state() == proto::UP)) {
      co_await cluster.wait_for_epoch(cluster.get_map().get_epoch() + 1, TimePoint::max());
    }
    finished.notify_all();
  });
  co_await finished.wait();
  if (result) co_return *std::move(result);
  co_return make_error(ErrorCode::kUnreachable, "server {} is no longer up at {}", server.id(), address);
}

// Calls the data endpoint of the server of `drive`. Returns kUnreachable as soon as the map shows that server as down.
template <typename Method>
Task<Result<Reply<Method>>> call_drive(ClusterClient& cluster, DriveId drive, typename Method::Request request,
                                       BufferChain payload, CallOptions options) {
  const proto::ServerRecord* server = cluster.get_map().find_server_of_drive(drive);
  if (server == nullptr || server->state() != proto::UP) {
    co_return make_error(ErrorCode::kUnreachable, "{} is down", describe_drive(cluster.get_map(), drive));
  }
  auto call = call_until_admitted<Method>(cluster.get_endpoint(), server->data_address(), std::move(request),
                                          std::move(payload), options);
  co_return co_await run_until_server_leaves(cluster, *server, server->data_address(), std::move(call));
}

}  // namespace dcfs
