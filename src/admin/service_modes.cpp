#include "admin/service_modes.h"

#include <algorithm>
#include <map>
#include <set>

#include "admin/bootstrap.h"
#include "admin/manager_change.h"
#include "cluster/recovery/witness_set.h"
#include "common/timeouts.h"
#include "manager/membership/mode_rules.h"

namespace dcfs {
namespace {

using StatusMethod = proto::GetClusterStatus;
// Returns what is still to happen, or an empty string. An error ends the wait.
using ProgressCheck = std::function<Result<std::string>(const StatusMethod::Response&, const StatusMethod::Server&)>;

constexpr Duration kCallTimeout = 20s;

Task<Status> wait_for_map_epoch(ClusterClient& cluster, uint64_t epoch) {
  if (co_await cluster.wait_for_epoch(epoch, get_time() + kCallTimeout)) co_return Status();
  co_return make_error(ErrorCode::kTimeout, "the cluster map does not reach epoch {}", epoch);
}

// The map of `cluster` is at least as new as the status that `check` gets.
Task<Status> wait_for_progress(ClusterClient& cluster, ServerId id, Duration timeout, ProgressCheck check) {
  const TimePoint deadline = get_time() + timeout;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, kCallTimeout));
    DCFS_CO_RETURN_IF_ERROR(co_await wait_for_map_epoch(cluster, status.map_epoch()));
    const auto server = std::ranges::find(status.servers(), id, [](const auto& entry) { return entry.record().id(); });
    if (server == status.servers().end()) co_return make_error(ErrorCode::kNotFound, "there is no server {}", id);
    DCFS_CO_ASSIGN_OR_RETURN(const std::string obstacle, check(status, *server));
    if (obstacle.empty()) co_return Status();
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "server {}: after {}, {}", id, format_duration(timeout), obstacle);
    }
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

// Until the down timeout, a stopped server is shown as up.
bool is_heard_since(const StatusMethod::Server& server, TimePoint time) {
  return server.heartbeat_age_ms() * 1ms + timeouts::kRetryDelay < get_time() - time;
}

// Returns once the manager's state reflects every failure of a server before this call.
Task<Status> wait_for_heartbeats(ClusterClient& cluster, ServerId id, Duration timeout) {
  return wait_for_progress(cluster, id, timeout, [start_time = get_time()](const auto& status, const auto&) {
    for (const StatusMethod::Server& server : status.servers()) {
      if (server.record().state() == proto::UP && !is_heard_since(server, start_time))
        return fmt::format("server {} has sent no heartbeat", server.record().id());
    }
    return std::string();
  });
}

// Includes the failed drives that the status hides behind their successors.
std::set<DriveId> list_target_drives(const ClusterMap& map, ServerOrDrive target) {
  std::set<DriveId> drives;
  for (const auto& [id, drive] : map.get_drives().get_records()) {
    if (drive.server_id() != target.server || drive.index() != target.drive_index.value_or(drive.index())) continue;
    const bool is_replaced = drive.state() == proto::OUT && drive.mode() == proto::IN_SERVICE;
    if (!target.drive_index || !is_replaced) drives.insert(id);
  }
  return drives;
}

// Returns what `drives` still hold, or an empty string.
std::string describe_remaining_pieces(const ClusterMap& map, const std::set<DriveId>& drives) {
  std::map<DriveId, size_t> group_counts;
  map.get_groups().visit_changes(0, [&](const proto::GroupRecord& group) {
    for (const DriveId id : manager::list_group_drives(group)) {
      if (drives.contains(id)) ++group_counts[id];
    }
    return true;
  });
  for (const DriveId id : drives) {
    const proto::DriveRecord& drive = *map.get_drives().find(id);
    if (group_counts[id] > 0)
      return fmt::format("{} placement groups still list {}", group_counts[id], describe_drive(drive));
    if (drive.awaits_survey() && drive.state() != proto::OUT)
      return fmt::format("{} may have pieces that the recovered group table does not list yet", describe_drive(drive));
  }
  return {};
}

bool has_raft_replica(const ClusterMap& map, ServerId server) {
  return std::ranges::any_of(map.get_raft_groups().get_records(), [&](const auto& entry) {
    return std::ranges::count(entry.second.members(), server, &proto::RaftMember::server_id) > 0;
  });
}

Task<Status> send_mode_request(ClusterClient& cluster, proto::SetServiceMode::Request request) {
  return send_manager_change<proto::SetServiceMode>(cluster, std::move(request), kCallTimeout);
}

Task<Status> request_maintenance(ClusterClient& cluster, ServerId server, Duration timeout, bool is_rolling_restart) {
  proto::SetServiceMode::Request request;
  request.set_server_id(server);
  request.set_mode(proto::MAINTENANCE);
  request.set_is_rolling_restart(is_rolling_restart);
  const TimePoint deadline = get_time() + timeout;
  const auto check_handover = [server](const auto& status, const auto& entry) -> Result<std::string> {
    if (entry.record().mode() != proto::MAINTENANCE)
      return make_error(ErrorCode::kInvalidArgument, "server {} is not in maintenance any more", server);
    return std::string(std::ranges::count(status.leader_servers(), server) > 0 ? "it still leads a Raft group" : "");
  };
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_heartbeats(cluster, server, timeout));
  DCFS_CO_RETURN_IF_ERROR(co_await send_mode_request(cluster, request));
  while (true) {
    DCFS_CO_RETURN_IF_ERROR(co_await wait_for_progress(cluster, server, timeout, check_handover));
    // Something may have failed during the handover, so the manager repeats its check.
    const Status status = co_await send_mode_request(cluster, request);
    if (status.get_code() != ErrorCode::kInvalidArgument || get_time() >= deadline) co_return status;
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
  return send_mode_request(cluster, std::move(request));
}

Task<Status> wait_until_drained(ClusterClient& cluster, ServerOrDrive target, Duration timeout) {
  const ClusterMap& map = cluster.get_map();
  std::set<DriveId> drives;
  const auto is_leaving = [&](DriveId id) { return map.get_drives().find(id)->mode() >= proto::DRAINING; };
  co_return co_await wait_for_progress(
      cluster, target.server, timeout, [&](const auto&, const auto& server) -> Result<std::string> {
        // An index is resolved only once, because a restart of the server can give it to another drive.
        if (drives.empty() || !target.drive_index) drives = list_target_drives(map, target);
        const bool is_draining = server.record().mode() >= proto::DRAINING ||
                                 (target.drive_index && !drives.empty() && std::ranges::all_of(drives, is_leaving));
        if (!is_draining) {
          return make_error(ErrorCode::kInvalidArgument, "{}server {} is not draining any more",
                            target.drive_index ? fmt::format("drive {} of ", *target.drive_index) : "", target.server);
        }
        if (!target.drive_index && has_raft_replica(map, target.server))
          return std::string("it still has Raft replicas");
        std::string remainder = describe_remaining_pieces(map, drives);
        if (remainder.empty() && !target.drive_index && list_witness_ids(get_witness_set(map)).contains(target.server))
          remainder = "it is still a witness of deletions";
        return remainder;
      });
}

Task<Status> cancel_drain(ClusterClient& cluster, ServerOrDrive target) {
  const auto check_mode = [&](const auto&, const auto& entry) -> Result<std::string> {
    if (entry.record().mode() != proto::MAINTENANCE) return std::string();
    return make_error(ErrorCode::kInvalidArgument,
                      "server {} is in maintenance, not draining: run `dcfs maintenance leave`", target.server);
  };
  if (!target.drive_index) DCFS_CO_RETURN_IF_ERROR(co_await wait_for_progress(cluster, target.server, 0s, check_mode));
  co_return co_await set_service_mode(cluster, target, proto::IN_SERVICE);
}

Task<Status> enter_maintenance(ClusterClient& cluster, ServerId server, Duration timeout) {
  return request_maintenance(cluster, server, timeout, /*is_rolling_restart=*/false);
}

Task<Status> enter_restart_maintenance(ClusterClient& cluster, ServerId server, Duration timeout) {
  return request_maintenance(cluster, server, timeout, /*is_rolling_restart=*/true);
}

Task<Status> leave_maintenance(ClusterClient& cluster, ServerId server, Duration timeout) {
  const TimePoint start_time = get_time();
  const auto check_start = [&](const auto&, const auto& entry) -> Result<std::string> {
    if (entry.record().mode() > proto::MAINTENANCE) {
      return make_error(ErrorCode::kInvalidArgument, "server {} is {}, not in maintenance", server,
                        describe_mode(entry.record().mode()));
    }
    return std::string(is_heard_since(entry, start_time) && entry.record().state() == proto::UP ? "" : "it is not up");
  };
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_progress(cluster, server, timeout, check_start));
  DCFS_CO_RETURN_IF_ERROR(co_await set_service_mode(cluster, {server, std::nullopt}, proto::IN_SERVICE));
  co_return co_await wait_for_progress(cluster, server, timeout, [](const auto& status, const auto& entry) {
    // The other servers of its rack may be down on purpose.
    const bool is_last = std::ranges::none_of(status.servers(), [&](const auto& other) {
      return manager::is_in_maintenance(other.record()) &&
             get_failure_domain(other.record()) == get_failure_domain(entry.record());
    });
    return std::string(is_last && status.health() != StatusMethod::HEALTHY ? "the cluster is not at full redundancy"
                                                                           : "");
  });
}

}  // namespace dcfs
