#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "manager/replicas/replica_monitor.h"

namespace dcfs::manager {

bool has_replica(const auto& members, ReplicaId replica) {
  return std::ranges::any_of(members, [&](const auto& member) { return member.replica_id() == replica; });
}

// True also for an initial member that has yet to register.
bool is_in_service(const ClusterMap& map, ServerId server);
// False for a server that `map` does not have.
bool is_server_up(const ClusterMap& map, ServerId server);

// Returns `members` without those whose failure domain has an earlier one.
std::vector<proto::RaftMember> select_one_per_domain(const ClusterMap& map, std::vector<proto::RaftMember> members);

// Returns those of `members` that are in the rack of `server`.
std::vector<proto::RaftMember> select_members_in_rack(const ClusterMap& map,
                                                      const std::vector<proto::RaftMember>& members, ServerId server);
// Returns by how many replicas the rack of `server` would exceed layout.max_pieces_per_rack if it joined `members`.
uint32_t count_excess_in_rack(const ClusterMap& map, const std::vector<proto::RaftMember>& members, ServerId server);

// Returns a new member on a live server outside the failure domains of `members`: the least loaded of those on which
// the fewest replicas have failed, and among those outside `avoided_domains` if possible. It exceeds the rack limit
// only if no other server is left, or replicas keep failing on those.
std::optional<proto::RaftMember> choose_member(const ClusterMap& map, const std::vector<proto::RaftMember>& members,
                                               const ReplicaMonitor& monitor,
                                               const std::set<ServerId>& excluded_servers = {},
                                               const std::set<uint64_t>& avoided_domains = {});

}  // namespace dcfs::manager
