#include "cluster/health/listener_prober.h"

#include <algorithm>
#include <set>

#include "cluster/map/racks.h"
#include "common/timeouts.h"
#include "runtime/rpc/ping.h"

namespace dcfs {
namespace {

// A probe counts as failed after this time, until its answer arrives.
constexpr Duration kProbeInterval = timeouts::kPeerCallTimeout;
constexpr uint32_t kMaxFailureCount = timeouts::kLongCallTimeout / kProbeInterval;
// Between new connections.
constexpr Duration kConnectInterval = kMaxFailureCount * kProbeInterval;

static_assert(ListenerProber::kMaxReportAge > 3 * kProbeInterval + kMaxHeartbeatInterval,
              "a stalled connection must be replaced, and the next probe reported, within kMaxReportAge");

// The connections to the two addresses of a server take two round trips each.
Duration get_connect_timeout(Duration round_trip) { return kConnectInterval + 4 * round_trip; }

// One rack's probers are a minority, so a cut between two racks makes no server unreachable.
constexpr size_t kMaxProbersPerRack = ListenerProber::kProberCount / 2;

// Without a limit, placement racks have no effect.
uint64_t get_probe_rack(const ClusterMap& map, const proto::ServerRecord& server) {
  return map.get_settings().max_pieces_per_rack > 0 ? get_rack(server) : get_failure_domain(server);
}

struct Domain {
  uint64_t rack = 0;
  double position = 0;  // In the ring, from 0 to 1.
  std::vector<ServerId> servers;
  std::vector<ServerId> probers;
};

// Spreads the domains of each rack evenly over the ring.
std::vector<Domain> make_ring(const ClusterMap& map) {
  std::map<uint64_t, std::map<uint64_t, Domain>> racks;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.mode() == proto::REMOVED) continue;
    Domain& domain = racks[get_probe_rack(map, server)][get_failure_domain(server)];
    domain.servers.push_back(id);
    if (server.state() != proto::OUT) domain.probers.push_back(id);
  }
  std::vector<Domain> ring;
  for (auto& [rack, domains] : racks) {
    for (size_t index = 0; auto& [id, domain] : domains) {
      domain.rack = rack;
      domain.position = (index++ + 0.5) / domains.size();
      ring.push_back(std::move(domain));
    }
  }
  std::ranges::sort(ring, {}, [](const Domain& domain) { return std::pair(domain.position, domain.rack); });
  return ring;
}

// A domain's probers are the nearest domains before it. At most `own_rack_limit` of them are in its own rack.
bool is_probed_by(std::span<const Domain> ring, size_t target_index, size_t prober_index, size_t own_rack_limit) {
  std::vector<uint64_t> prober_racks;
  for (size_t index = target_index; prober_racks.size() < ListenerProber::kProberCount;) {
    index = (index + ring.size() - 1) % ring.size();
    const uint64_t rack = ring[index].rack;
    const size_t limit = rack == ring[target_index].rack ? own_rack_limit : kMaxProbersPerRack;
    const bool is_chosen = !ring[index].probers.empty() && std::cmp_less(std::ranges::count(prober_racks, rack), limit);
    if (index == prober_index) return is_chosen;
    if (is_chosen) prober_racks.push_back(rack);
  }
  return false;
}

}  // namespace

// The failure domains form a ring. The servers of one that are not out share the targets in each of the next ones.
std::vector<ServerId> list_probe_targets(const ClusterMap& map, ServerId prober_id) {
  const std::vector<Domain> ring = make_ring(map);
  const auto own_domain = std::ranges::find_if(
      ring, [&](const Domain& domain) { return std::ranges::count(domain.probers, prober_id) > 0; });
  if (own_domain == ring.end()) return {};
  std::set<uint64_t> prober_racks;
  for (const Domain& domain : ring) {
    if (!domain.probers.empty()) prober_racks.insert(domain.rack);
  }
  // The probers inside a rack do not notice that it is unreachable from outside, so they only complete the count.
  const size_t own_rack_limit = prober_racks.size() > 2 ? 1 : kMaxProbersPerRack;
  const size_t prober_index = own_domain - ring.begin();
  const std::vector<ServerId>& probers = own_domain->probers;
  const size_t own_index = std::ranges::find(probers, prober_id) - probers.begin();
  std::vector<ServerId> targets;
  for (size_t step = 1; step < ring.size(); ++step) {
    const size_t target_index = (prober_index + step) % ring.size();
    if (!is_probed_by(ring, target_index, prober_index, own_rack_limit)) continue;
    const std::vector<ServerId>& servers = ring[target_index].servers;
    for (size_t index = own_index; index < servers.size(); index += probers.size()) targets.push_back(servers[index]);
  }
  return targets;
}

// Servers before release 0.5.0 choose their targets without regard to racks.
bool is_prober_majority(const ClusterMap& map, std::span<const ServerId> probers) {
  placement::RackSet racks(kMaxProbersPerRack);
  for (const ServerId id : probers) {
    const proto::ServerRecord& server = *map.get_servers().find(id);
    racks.add_capacity(get_probe_rack(map, server), get_failure_domain(server), /*bytes=*/0);
  }
  return racks.get_max_width() > ListenerProber::kProberCount / 2;
}

ListenerProber::ListenerProber(ClusterClient& cluster, ServerId own_id) : cluster_(cluster), own_id_(own_id) {
  scope_.spawn(run_probes());
}

std::vector<ServerId> ListenerProber::list_unreachable_servers() const {
  std::vector<ServerId> servers;
  for (const auto& [id, target] : targets_) {
    const bool refuses_connections =
        target.first_connect_time && get_time() >= *target.first_connect_time + get_connect_timeout(target.round_trip);
    if (target.failure_count >= kMaxFailureCount || refuses_connections) servers.push_back(id);
  }
  return servers;
}

Task<> ListenerProber::run_probes() {
  std::vector<ServerId> targets;
  for (uint64_t epoch = 0;;) {
    const TimePoint next_time = get_time() + kProbeInterval;
    const ClusterMap& map = cluster_.get_map();
    if (std::exchange(epoch, map.get_epoch()) != map.get_epoch()) targets = list_probe_targets(map, own_id_);
    std::erase_if(targets_, [&](const auto& entry) { return std::ranges::count(targets, entry.first) == 0; });
    TaskScope probes;
    for (const ServerId id : targets) {
      if (const auto [entry, is_new] = targets_.try_emplace(id); is_new)
        entry->second.scope.spawn(run_connect_probes(id));
      probes.spawn(probe_server(id));
    }
    co_await probes.join();
    co_await sleep_until(next_time);
  }
}

Task<> ListenerProber::probe_server(ServerId id) {
  Target& target = targets_.at(id);
  const Future<bool> has_answered;
  target.scope.spawn(ping_server(id, has_answered));
  if (co_await run_with_deadline(has_answered.wait(), get_deadline(kProbeInterval)) != true)
    target.failure_count = std::min(target.failure_count + 1, kMaxFailureCount);
}

Task<> ListenerProber::ping_server(ServerId id, Future<bool> has_answered) {
  const proto::ServerRecord* server = cluster_.get_map().get_servers().find(id);
  const TimePoint send_time = get_time();
  std::vector<Task<Result<proto::Ping::Response>>> calls;
  for (const Address& address : {server->address(), server->data_address()}) {
    calls.push_back(send_padded_ping(cluster_.get_endpoint(), address, timeouts::kLongCallTimeout));
  }
  const auto responses = co_await when_all(std::move(calls));
  const bool is_reachable = std::ranges::all_of(responses, [](const auto& response) { return response.is_ok(); });
  has_answered.set(is_reachable);
  if (!is_reachable) co_return;
  targets_.at(id).failure_count = 0;
  targets_.at(id).round_trip = get_time() - send_time;
}

// The pings use established connections, which outlive a listener that a firewall or a descriptor limit has closed.
Task<> ListenerProber::run_connect_probes(ServerId id) {
  Target& target = targets_.at(id);
  while (true) {
    co_await sleep_for(kConnectInterval);
    target.first_connect_time = get_time();
    while (co_await run_with_deadline(connect_to_server(id), get_deadline(get_connect_timeout(target.round_trip))) !=
           true)
      co_await sleep_for(kProbeInterval);
    target.first_connect_time.reset();
  }
}

Task<bool> ListenerProber::connect_to_server(ServerId id) {
  const proto::ServerRecord* server = cluster_.get_map().get_servers().find(id);
  RpcEndpoint& endpoint = cluster_.get_endpoint();
  if (!co_await endpoint.probe_accept(server->address())) co_return false;
  co_return co_await endpoint.probe_accept(server->data_address());
}

}  // namespace dcfs
