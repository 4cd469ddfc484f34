#pragma once

#include "cluster/cluster_client.h"
#include "storage/map_queries.h"

namespace dcfs::storage {

// Background requests may queue behind client traffic for a long time. The map detects a dead server much sooner.
inline constexpr Duration kBackgroundTimeout = 60s;

// Calls the data endpoint of the server of `drive`. Returns kUnreachable as soon as the map shows that server as down.
template <typename Method>
Task<Result<Reply<Method>>> call_drive(ClusterClient& cluster, DriveId drive, typename Method::Request request,
                                       BufferChain payload, CallOptions options) {
  constexpr Duration kMapPollInterval = 250ms;
  std::optional<Result<Reply<Method>>> reply;
  Condition replied;
  TaskScope scope;
  if (const proto::ServerRecord* server = cluster.get_map().find_server_of_drive(drive)) {
    scope.spawn([&, address = server->data_address()]() -> Task<> {
      reply = co_await cluster.get_endpoint().call_with_payload<Method>(address, std::move(request), std::move(payload),
                                                                        options);
      replied.notify_all();
    });
  }
  while (!reply) {
    if (!is_server_of_drive_up(cluster.get_map(), drive)) {
      co_return make_error(ErrorCode::kUnreachable, "the server of drive {} is down", drive);
    }
    co_await replied.wait_until(get_time() + kMapPollInterval);
  }
  co_return *std::move(reply);
}

}  // namespace dcfs::storage
