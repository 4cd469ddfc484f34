#pragma once

#include "admin/recovery/recovery_advice.h"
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

// The same for a thread other than the client's. Its error says what to do if the manager has lost its quorum.
template <typename Method>
Result<typename Method::Response> query_manager(ClientRuntime& client) {
  return client.get_loop().run_task([&]() -> Task<Result<typename Method::Response>> {
    auto response = co_await query_manager<Method>(client.get_cluster());
    if (response.is_ok()) co_return response;
    co_return co_await recovery::explain_manager_failure(client.get_cluster().get_endpoint(),
                                                         client.get_config().servers, response.get_status());
  });
}

}  // namespace dcfs
