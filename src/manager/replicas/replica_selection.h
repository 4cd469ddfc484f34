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

// True also for a founding member that has yet to register.
bool is_in_service(const ClusterMap& map, ServerId server);
// False for a server that `map` does not have.
bool is_server_up(const ClusterMap& map, ServerId server);

// Returns `members` without those whose failure domain has an earlier one.
std::vector<proto::RaftMember> select_one_per_domain(const ClusterMap& map, std::vector<proto::RaftMember> members);

// Returns a new member on a live server outside the failure domains of `members`: the least loaded of those on which
// the fewest replicas have failed, and among those outside `avoided_domains` if possible.
std::optional<proto::RaftMember> choose_member(const ClusterMap& map, const std::vector<proto::RaftMember>& members,
                                               const ReplicaMonitor& monitor,
                                               const std::set<ServerId>& excluded_servers = {},
                                               const std::set<uint64_t>& avoided_domains = {});

}  // namespace dcfs::manager
