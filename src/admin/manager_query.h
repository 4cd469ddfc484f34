#pragma once

#include "client/client_runtime.h"
#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"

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

// Returns `failure`, that of query_manager, with its likely cause and the operator's next step.
// A lost quorum gives kNotLeader, with advice in the first line of the message and `failure` in the second.
Task<Status> explain_manager_failure(ClientRuntime& client, Status failure);

// Combines both, for a thread other than the client's.
template <typename Method>
Result<typename Method::Response> query_manager(ClientRuntime& client) {
  return client.get_loop().run_task([&]() -> Task<Result<typename Method::Response>> {
    auto response = co_await query_manager<Method>(client.get_cluster());
    if (response.is_ok()) co_return response;
    co_return co_await explain_manager_failure(client, response.get_status());
  });
}

}  // namespace dcfs
