#include "admin/service_modes.h"

#include <algorithm>

#include "admin/bootstrap.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

using ClusterStatus = proto::GetClusterStatus;
// Returns what is still to happen, or an empty string.
using ProgressCheck = std::function<std::string(const ClusterStatus::Response&, const ClusterStatus::Server&)>;

constexpr Duration kCallTimeout = 20s;

Task<Status> wait_for_progress(ClusterClient& cluster, ServerId id, Duration timeout, ProgressCheck check) {
  const TimePoint deadline = get_time() + timeout;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, kCallTimeout));
    const auto server = std::ranges::find(status.servers(), id, [](const auto& entry) { return entry.record().id(); });
    if (server == status.servers().end()) co_return make_error(ErrorCode::kNotFound, "there is no server {}", id);
    const std::string obstacle = check(status, *server);
    if (obstacle.empty()) co_return Status();
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "server {}: after {}, {}", id, format_duration(timeout), obstacle);
    }
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

}  // namespace

Task<Status> set_service_mode(ClusterClient& cluster, ServerOrDrive target, proto::ServiceMode mode, bool is_forced) {
  proto::SetServiceMode::Request request;
  request.set_server_id(target.server);
  if (target.drive_index) request.set_drive_index(*target.drive_index);
  request.set_mode(mode);
  request.set_force(is_forced);
  DCFS_CO_RETURN_IF_ERROR(co_await cluster.wait_for_map(kCallTimeout));
  for (const TimePoint deadline = get_time() + kCallTimeout;;) {
    request.set_known_epoch(cluster.get_map().get_epoch());
    const auto response = co_await cluster.call_leader<proto::SetServiceMode>(kManagerRaftGroup, request, kCallTimeout);
    if (response.get_code() != ErrorCode::kStaleVersion) co_return response.get_status();
    if (!co_await cluster.wait_for_epoch(request.known_epoch() + 1, deadline)) {
      co_return make_error(ErrorCode::kTimeout, "the cluster map stays at epoch {}: {}", request.known_epoch(),
                           response.get_status().get_message());
    }
  }
}

Task<Status> wait_until_drained(ClusterClient& cluster, ServerOrDrive target, Duration timeout) {
  return wait_for_progress(cluster, target.server, timeout, [target](const auto& status, const auto& server) {
    for (const ClusterStatus::Drive& drive : server.drives()) {
      if (drive.group_count() == 0 || drive.index() != target.drive_index.value_or(drive.index())) continue;
      return fmt::format("{} placement groups still list {}", drive.group_count(),
                         describe_drive(server.record().id(), drive.index(), drive.path()));
    }
    const bool has_replica = !target.drive_index && std::ranges::count(status.replica_servers(), target.server) > 0;
    return std::string(has_replica ? "it still has Raft replicas" : "");
  });
}

Task<Status> enter_maintenance(ClusterClient& cluster, ServerId server, Duration timeout) {
  DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(cluster, {server, std::nullopt}, proto::MAINTENANCE));
  co_return co_await wait_for_progress(cluster, server, timeout, [server](const auto& status, const auto&) {
    return std::ranges::count(status.leader_servers(), server) > 0 ? "it still leads a Raft group" : "";
  });
}

Task<Status> leave_maintenance(ClusterClient& cluster, ServerId server, Duration timeout) {
  // Until the down timeout, a stopped server is shown as up.
  const TimePoint start_time = get_time();
  proto::ServiceMode mode = proto::MAINTENANCE;
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_progress(cluster, server, timeout, [&](const auto&, const auto& entry) {
    mode = entry.record().mode();
    const bool is_heard = entry.heartbeat_age_ms() * 1ms + timeouts::kRetryDelay < get_time() - start_time;
    return mode > proto::MAINTENANCE || (is_heard && entry.record().state() == proto::UP) ? "" : "it is not up";
  }));
  if (mode > proto::MAINTENANCE) {
    co_return make_error(ErrorCode::kInvalidArgument, "server {} is {}, not in maintenance", server,
                         describe_mode(mode));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(cluster, {server, std::nullopt}, proto::IN_SERVICE));
  co_return co_await wait_for_progress(cluster, server, timeout, [](const auto& status, const auto&) {
    // The other servers of its rack may be down on purpose.
    const bool is_last = std::ranges::none_of(
        status.servers(), [](const auto& other) { return other.record().mode() == proto::MAINTENANCE; });
    return is_last && status.health() != ClusterStatus::HEALTHY ? "the cluster is not at full redundancy" : "";
  });
}

}  // namespace dcfs
