#pragma once

#include "cluster/cluster_client.h"

namespace dcfs {

// Sends the manager a request with a `known_epoch`, and repeats it with a later map after kStaleVersion.
template <typename Method>
Task<Status> send_manager_change(ClusterClient& cluster, typename Method::Request request, Duration timeout) {
  DCFS_CO_RETURN_IF_ERROR(co_await cluster.wait_for_map(timeout));
  for (const TimePoint deadline = get_time() + timeout;;) {
    request.set_known_epoch(cluster.get_map().get_epoch());
    const auto response = co_await cluster.call_leader<Method>(kManagerRaftGroup, request, timeout);
    if (response.get_code() != ErrorCode::kStaleVersion) co_return response.get_status();
    if (!co_await cluster.wait_for_epoch(request.known_epoch() + 1, deadline)) {
      co_return make_error(ErrorCode::kTimeout, "the cluster map stays at epoch {}: {}", request.known_epoch(),
                           response.get_status().get_message());
    }
  }
}

}  // namespace dcfs
