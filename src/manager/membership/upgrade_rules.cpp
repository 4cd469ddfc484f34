#include "manager/membership/upgrade_rules.h"

#include <fmt/format.h>

namespace dcfs::manager {
namespace {

// Omits the removed servers.
std::vector<ServerId> list_server_ids(const proto::GetClusterStatus::Response& status, const auto& predicate) {
  std::vector<ServerId> ids;
  for (const proto::GetClusterStatus::Server& server : status.servers()) {
    if (server.record().mode() != proto::REMOVED && predicate(server)) ids.push_back(server.record().id());
  }
  return ids;
}

}  // namespace

Status check_heartbeat_level(const ClusterMap& map, const proto::Heartbeat::Request& heartbeat) {
  const FeatureLevel server_level = decode_feature_level(heartbeat.max_feature_level());
  if (server_level >= map.get_feature_level()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "server {} supports feature level {}, but the cluster is at level {}: install a newer release",
                    heartbeat.server().id(), server_level.number, map.get_feature_level().number);
}

Status check_no_outdated_servers(const proto::GetClusterStatus::Response& status, FeatureLevel level) {
  const std::vector<ServerId> ids = list_server_ids(status, [level](const auto& server) {
    return server.max_feature_level() != 0 && server.max_feature_level() < level.number;
  });
  if (ids.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "feature level {} requires a newer release on these servers: {}",
                    level.number, fmt::join(ids, ", "));
}

Status check_servers_support(const proto::GetClusterStatus::Response& status, FeatureLevel level) {
  if (status.feature_level() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the manager's leader does not support feature level {}: upgrade every server first",
                      level.number);
  }
  DCFS_RETURN_IF_ERROR(check_no_outdated_servers(status, level));
  const std::vector<ServerId> absent_ids = list_server_ids(status, [](const auto& server) {
    return server.record().state() != proto::UP || server.max_feature_level() == 0;
  });
  if (absent_ids.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "feature level {} requires a heartbeat of every server. Start or `dcfs remove` these servers: {}",
                    level.number, fmt::join(absent_ids, ", "));
}

}  // namespace dcfs::manager
