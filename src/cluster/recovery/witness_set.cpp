#include "cluster/recovery/witness_set.h"

#include <algorithm>

#include "cluster/map/racks.h"

namespace dcfs {
namespace {

using Witness = proto::WitnessSet::Witness;

// Returns, by failure domain, the witnesses in `servers` minus the others.
std::map<uint64_t, int> compute_margins(const Witnesses& witnesses, const std::set<ServerId>& servers) {
  std::map<uint64_t, int> margins;
  for (const Witness& witness : witnesses)
    margins[witness.failure_domain()] += servers.contains(witness.server_id()) ? 1 : -1;
  return margins;
}

bool has_most_domains(const Witnesses& witnesses, const std::set<ServerId>& servers) {
  const std::map<uint64_t, int> margins = compute_margins(witnesses, servers);
  return 2 * std::ranges::count_if(margins, [](const auto& entry) { return entry.second > 0; }) > std::ssize(margins);
}

const Witnesses& get_latest_list(const proto::WitnessSet& set) {
  return set.next_witnesses().empty() ? set.witnesses() : set.next_witnesses();
}

// True if the failure domains that `servers` lacks hold at most the parity pieces of any stripe.
bool is_tolerated_loss(const ClusterMap& map, const Witnesses& witnesses, const std::set<ServerId>& servers) {
  const ClusterSettings& settings = map.get_settings();
  std::map<uint64_t, int> margins = compute_margins(witnesses, servers);
  std::map<uint64_t, uint64_t> lost_counts_by_rack;
  uint64_t piece_count = 0;
  for (const Witness& witness : witnesses) {
    if (std::exchange(margins[witness.failure_domain()], 1) > 0) continue;
    const proto::ServerRecord* server = map.get_servers().find(witness.server_id());
    if (server == nullptr || settings.max_pieces_per_rack == 0 ||
        ++lost_counts_by_rack[get_rack(*server)] <= settings.max_pieces_per_rack)
      ++piece_count;
  }
  return piece_count <= settings.parity_piece_count;
}

// Returns the most failure domains that a loss of whole racks can take while the data survives: each rack costs a
// stripe up to the rack limit, and each parity piece that remains permits one more server.
size_t count_tolerated_domains(const ClusterSettings& settings,
                               const std::map<uint64_t, std::vector<ServerId>>& racks) {
  std::multiset<size_t, std::greater<>> sizes;
  for (const auto& [rack, servers] : racks) sizes.insert(servers.size());
  size_t domain_count = 0;
  size_t parity_count = settings.parity_piece_count;
  for (const size_t size : sizes) {
    if (parity_count < settings.max_pieces_per_rack || size <= settings.max_pieces_per_rack) break;
    domain_count += size;
    parity_count -= settings.max_pieces_per_rack;
  }
  return domain_count + parity_count;
}

// Removes servers of the largest rack until a majority of the witnesses survives the losses that the data survives.
void limit_witnesses_per_rack(const ClusterMap& map, std::map<ServerId, uint64_t>& domains_by_server) {
  const ClusterSettings& settings = map.get_settings();
  if (settings.max_pieces_per_rack == 0) return;
  std::map<uint64_t, std::vector<ServerId>> racks;
  std::set<uint64_t> domains;
  for (const auto& [id, domain] : domains_by_server) {
    if (domains.insert(domain).second) racks[get_rack(*map.get_servers().find(id))].push_back(id);
  }
  for (size_t domain_count = domains.size(); domain_count > 0; --domain_count) {
    std::vector<ServerId>& largest_rack =
        std::ranges::max_element(racks, {}, [](const auto& entry) { return entry.second.size(); })->second;
    const size_t lost_count = count_tolerated_domains(settings, racks);
    if (2 * lost_count < domain_count || largest_rack.size() <= settings.max_pieces_per_rack ||
        domain_count <= get_raft_replica_count(settings)) {
      return;
    }
    domains_by_server.erase(largest_rack.back());
    largest_rack.pop_back();
  }
}

}  // namespace

const proto::WitnessSet& get_witness_set(const ClusterMap& map) {
  const proto::RaftGroupRecord* manager = map.get_raft_groups().find(kManagerRaftGroup);
  return manager == nullptr ? proto::WitnessSet::default_instance() : manager->witness_set();
}

std::set<ServerId> list_witness_ids(const proto::WitnessSet& set) {
  std::set<ServerId> ids;
  for (const Witness& witness : set.witnesses()) ids.insert(witness.server_id());
  for (const Witness& witness : set.next_witnesses()) ids.insert(witness.server_id());
  return ids;
}

std::set<ServerId> list_other_witness_ids(const proto::WitnessSet& set, const std::set<ServerId>& servers) {
  std::set<ServerId> ids = list_witness_ids(set);
  std::erase_if(ids, [&](ServerId id) { return servers.contains(id); });
  return ids;
}

std::set<ServerId> list_up_server_ids(const ClusterMap& map) {
  std::set<ServerId> ids;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() == proto::UP) ids.insert(ids.end(), id);
  }
  return ids;
}

bool is_quorum(const proto::WitnessSet& set, const std::set<ServerId>& servers) {
  return has_most_domains(set.witnesses(), servers) &&
         (set.next_witnesses().empty() || has_most_domains(set.next_witnesses(), servers));
}

bool is_deletion_quorum(const ClusterMap& map, const proto::WitnessSet& set, const std::set<ServerId>& servers) {
  return is_quorum(set, servers) && is_tolerated_loss(map, get_latest_list(set), servers);
}

bool may_shrink_deletion_quorum(const ClusterSettings& current, const ClusterSettings& next) {
  return next.parity_piece_count > current.parity_piece_count ||
         (next.max_pieces_per_rack != 0 &&
          (current.max_pieces_per_rack == 0 || next.max_pieces_per_rack < current.max_pieces_per_rack));
}

bool has_deletion_quorum_up(const ClusterMap& map) {
  const proto::WitnessSet& set = get_witness_set(map);
  return set.witnesses().empty() || is_deletion_quorum(map, set, list_up_server_ids(map));
}

bool intersects_every_quorum(const proto::WitnessSet& set, const std::set<ServerId>& servers) {
  const std::set<ServerId> others = list_other_witness_ids(set, servers);
  return !has_most_domains(set.witnesses(), others) && !has_most_domains(set.next_witnesses(), others);
}

Witnesses select_witnesses(const ClusterMap& map, const Witnesses& current,
                           const std::set<ServerId>& ineligible_servers) {
  std::map<ServerId, uint64_t> domains_by_server;
  std::set<uint64_t> domains;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() == proto::OUT || server.mode() == proto::DRAINING || ineligible_servers.contains(id)) continue;
    domains.insert(domains_by_server[id] = get_failure_domain(server));
  }
  if (domains.size() < get_raft_replica_count(map.get_settings())) {
    for (const Witness& witness : current) {
      const proto::ServerRecord* server = map.get_servers().find(witness.server_id());
      if (server != nullptr && server->mode() != proto::REMOVED && !domains.contains(witness.failure_domain()))
        domains_by_server[witness.server_id()] = witness.failure_domain();
    }
  }
  limit_witnesses_per_rack(map, domains_by_server);
  Witnesses witnesses;
  for (const auto& [id, domain] : domains_by_server) {
    Witness& witness = *witnesses.Add();
    witness.set_server_id(id);
    witness.set_failure_domain(domain);
  }
  return witnesses;
}

void erase_witness(proto::WitnessSet& set, ServerId server) {
  for (Witnesses* witnesses : {set.mutable_witnesses(), set.mutable_next_witnesses()}) {
    const auto position = std::find_if(witnesses->begin(), witnesses->end(),
                                       [&](const Witness& witness) { return witness.server_id() == server; });
    if (position != witnesses->end()) witnesses->erase(position);
  }
}

}  // namespace dcfs
