#include "manager/replicas/replica_selection.h"

#include <set>
#include <tuple>

#include "cluster/map/racks.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// A replica above the rack limit is as undesirable as a server on which this many replicas have failed.
constexpr uint32_t kFailuresPerExcessReplica = 4;

}  // namespace

bool is_in_service(const ClusterMap& map, ServerId server) {
  const auto* record = map.get_servers().find(server);
  return record == nullptr || record->mode() == proto::IN_SERVICE;
}

bool is_server_up(const ClusterMap& map, ServerId server) {
  const auto* record = map.get_servers().find(server);
  return record != nullptr && record->state() == proto::UP;
}

std::vector<proto::RaftMember> select_one_per_domain(const ClusterMap& map, std::vector<proto::RaftMember> members) {
  std::set<uint64_t> domains;
  std::vector<proto::RaftMember> selected;
  for (proto::RaftMember& member : members) {
    const auto* server = map.get_servers().find(member.server_id());
    if (server == nullptr || domains.insert(get_failure_domain(*server)).second) selected.push_back(std::move(member));
  }
  return selected;
}

std::vector<proto::RaftMember> select_members_in_rack(const ClusterMap& map,
                                                      const std::vector<proto::RaftMember>& members, ServerId server) {
  std::vector<proto::RaftMember> selected;
  const proto::ServerRecord* record = map.get_servers().find(server);
  std::ranges::copy_if(members, std::back_inserter(selected), [&](const proto::RaftMember& member) {
    const proto::ServerRecord* other = map.get_servers().find(member.server_id());
    return record != nullptr && other != nullptr && get_rack(*other) == get_rack(*record);
  });
  return selected;
}

uint32_t count_excess_in_rack(const ClusterMap& map, const std::vector<proto::RaftMember>& members, ServerId server) {
  const size_t limit = map.get_settings().max_pieces_per_rack;
  return limit == 0 ? 0 : std::max(limit, select_members_in_rack(map, members, server).size() + 1) - limit;
}

std::optional<proto::RaftMember> choose_member(const ClusterMap& map, const std::vector<proto::RaftMember>& members,
                                               const ReplicaMonitor& monitor,
                                               const std::set<ServerId>& excluded_servers,
                                               const std::set<uint64_t>& avoided_domains) {
  std::set<uint64_t> used_domains;
  for (const auto& member : members) {
    if (const auto* server = map.get_servers().find(member.server_id()))
      used_domains.insert(get_failure_domain(*server));
  }
  std::map<ServerId, uint32_t> replica_counts;
  for (const auto& [raft_group, record] : map.get_raft_groups().get_records()) {
    for (const auto& member : record.members()) ++replica_counts[member.server_id()];
  }
  const proto::ServerRecord* best = nullptr;
  std::tuple<uint32_t, bool, uint32_t, uint64_t> best_rank;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() != proto::UP || !is_in_service(map, id) || !monitor.get_reports().contains(id) ||
        monitor.get_reports().at(id).has_metadata_disk_fault || used_domains.contains(get_failure_domain(server)) ||
        excluded_servers.contains(id))
      continue;
    const decltype(best_rank) rank(
        monitor.get_failure_count(id) + kFailuresPerExcessReplica * count_excess_in_rack(map, members, id),
        avoided_domains.contains(get_failure_domain(server)), replica_counts[id], get_random()());
    if (best == nullptr || rank < best_rank) std::tie(best, best_rank) = std::pair(&server, rank);
  }
  if (best == nullptr) return std::nullopt;
  proto::RaftMember member;
  member.set_replica_id(get_random()() | 1);
  member.set_server_id(best->id());
  member.set_address(best->address());
  return member;
}

}  // namespace dcfs::manager
