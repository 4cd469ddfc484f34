#include "admin/check/check_dispatcher.h"

#include "common/log.h"
#include "common/timeouts.h"
#include "proto/rpc.pb.h"

namespace dcfs {

using proto::CheckStripes;

Task<Result<CheckStripes::Response>> CheckDispatcher::run_request(CheckStripes::Request request) {
  request.set_map_epoch(cluster_.get_map().get_epoch());
  if (const proto::ServerRecord* server = choose_server()) {
    const ServerId id = server->id();
    Worker& worker = workers_[id];
    ++worker.total_request_count;
    ++worker.running_request_count;
    Result<CheckStripes::Response> response = co_await call_server(server->data_address(), request);
    --worker.running_request_count;
    if (response.is_ok() && !response->has_silent_drives()) co_return response;
    DCFS_LOG_INFO("server {} could not check a page of stripes: {}", id,
                  response.is_ok() ? "a drive did not answer it" : response.get_status().get_message());
    worker.exclusion_end_time = get_time() + exclusion_duration_;
  }
  const Semaphore::Permit lock = co_await local_mutex_.acquire();
  co_return co_await check_stripes(cluster_, local_verifier_, std::move(request));
}

const proto::ServerRecord* CheckDispatcher::choose_server() {
  const ClusterMap& map = cluster_.get_map();
  if (!map.has_feature(features::kServerSideCheck)) return nullptr;
  const auto get_load = [&](ServerId id) {
    return std::pair(workers_[id].running_request_count, workers_[id].total_request_count);
  };
  const proto::ServerRecord* choice = nullptr;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() != proto::UP || get_time() < workers_[id].exclusion_end_time) continue;
    if (choice == nullptr || get_load(id) < get_load(choice->id())) choice = &server;
  }
  return choice;
}

// A page can take very long on busy drives, so the call has no timeout, and pings detect a silent server.
Task<Result<CheckStripes::Response>> CheckDispatcher::call_server(Address address, CheckStripes::Request request) {
  RpcEndpoint& endpoint = cluster_.get_endpoint();
  std::optional<Result<CheckStripes::Response>> result;
  Condition finished;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    result = co_await endpoint.call<CheckStripes>(address, request, {Duration::max(), TrafficClass::kMaintenance});
    finished.notify_all();
  });
  while (true) {
    co_await finished.wait_until(get_time() + timeouts::kCallTimeout);
    if (result) co_return *std::move(result);
    const auto ping =
        co_await endpoint.call<proto::Ping>(address, {}, {timeouts::kLongCallTimeout, TrafficClass::kMaintenance});
    if (result) co_return *std::move(result);
    DCFS_CO_RETURN_IF_ERROR(ping);
  }
}

}  // namespace dcfs
