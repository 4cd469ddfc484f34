#include "admin/status/loss_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/ids.h"

namespace dcfs {
namespace {

constexpr size_t kMaxListedServerCount = 8;

// The servers that are not removed, by the key that names their rack.
struct ServersByRackKey {
  bool are_racks_failure_domains() const {
    return !with_rack.empty() && with_placement_rack.empty() && without_rack.empty();
  }

  std::vector<ServerId> with_rack;
  std::vector<ServerId> with_placement_rack;
  std::vector<ServerId> without_rack;
};

ServersByRackKey classify_servers(const ClusterStatus& status) {
  ServersByRackKey servers;
  for (const auto& server : status.servers()) {
    const proto::ServerRecord& record = server.record();
    if (record.mode() == proto::REMOVED) continue;
    if (record.has_rack()) {
      servers.with_rack.push_back(record.id());
    } else {
      (record.has_placement_rack() ? servers.with_placement_rack : servers.without_rack).push_back(record.id());
    }
  }
  return servers;
}

uint32_t count_survivable_domains(const ClusterStatus& status) {
  if (status.has_loss_tolerance()) return status.loss_tolerance().domain_count();
  uint32_t domain_count = status.current_code().parity_count();
  for (const auto& code : status.stored_codes()) domain_count = std::min(domain_count, code.parity_count());
  return domain_count;
}

}  // namespace

std::string describe_survivable_losses(const ClusterStatus& status) {
  const uint32_t domain_count = count_survivable_domains(status);
  if (classify_servers(status).are_racks_failure_domains()) return fmt::format("any {} racks", domain_count);
  if (!status.loss_tolerance().has_server_count_with_rack())
    return fmt::format("any {} servers, but not a rack with more than that", domain_count);
  const uint32_t server_count = status.loss_tolerance().server_count_with_rack();
  if (server_count == 0) return fmt::format("any {} servers, or any rack", domain_count);
  return fmt::format("any {} servers, or any rack and {} more server{}", domain_count, server_count,
                     server_count == 1 ? "" : "s");
}

nlohmann::ordered_json convert_survivable_losses_to_json(const ClusterStatus& status) {
  const proto::GetClusterStatus::LossTolerance& tolerance = status.loss_tolerance();
  const uint32_t domain_count = count_survivable_domains(status);
  const uint32_t placement_rack_count = tolerance.has_server_count_with_rack() ? 1 : 0;
  return {{"servers", domain_count},
          {"racks", classify_servers(status).are_racks_failure_domains() ? domain_count : placement_rack_count},
          {"servers_with_racks", tolerance.server_count_with_rack()},
          {"max_pieces_per_rack", tolerance.max_pieces_per_rack()},
          {"groups_over_rack_limit", tolerance.misplaced_group_count()},
          {"raft_groups_over_rack_limit", tolerance.misplaced_raft_group_count()}};
}

std::vector<std::string> list_rack_warnings(const ClusterStatus& status) {
  const proto::GetClusterStatus::LossTolerance& tolerance = status.loss_tolerance();
  ServersByRackKey servers = classify_servers(status);
  if (tolerance.max_pieces_per_rack() == 0) {
    if (servers.with_placement_rack.empty()) return {};
    return {"servers have a placement_rack, which has no effect until layout.max_pieces_per_rack is set"};
  }
  std::vector<std::string> warnings;
  if (const size_t count = servers.without_rack.size(); count > 0) {
    servers.without_rack.resize(std::min(count, kMaxListedServerCount));
    warnings.push_back(fmt::format("the rack limit does not cover server{} {}{}: set placement_rack there, and restart",
                                   count == 1 ? "" : "s", fmt::join(servers.without_rack, ", "),
                                   count > kMaxListedServerCount ? " and others" : ""));
  }
  if (tolerance.misplaced_group_count() + tolerance.misplaced_raft_group_count() > 0) {
    warnings.push_back(fmt::format(
        "{} placement groups and {} Raft groups exceed layout.max_pieces_per_rack={}; if these counts do not fall, "
        "repair or add servers in the smallest racks, or add a rack",
        tolerance.misplaced_group_count(), tolerance.misplaced_raft_group_count(), tolerance.max_pieces_per_rack()));
  }
  return warnings;
}

}  // namespace dcfs
