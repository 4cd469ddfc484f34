#pragma once

#include "client/client_runtime.h"

namespace dcfs {

// Calls a read-only method of the manager's leader, and fails within 5 s.
template <typename Method>
Task<Result<typename Method::Response>> query_manager(ClusterClient& cluster) {
  constexpr Duration kTimeout = 4500ms;
  auto response = co_await cluster.call_leader<Method>(kManagerRaftGroup, {}, kTimeout);
  // If no server answered at all, the reason for that says more than the timeout does.
  if (!response.is_ok()) DCFS_CO_RETURN_IF_ERROR(co_await cluster.wait_for_map(0s));
  co_return response;
}

// The same for a thread other than the client's.
template <typename Method>
Result<typename Method::Response> query_manager(ClientRuntime& client) {
  return client.get_loop().run_task([&] { return query_manager<Method>(client.get_cluster()); });
}

}  // namespace dcfs
