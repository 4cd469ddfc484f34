#include "cluster/listener_prober.h"

#include <algorithm>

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

}  // namespace

// The failure domains form a ring. The servers of one that are not out share the targets in each of the next ones.
std::vector<ServerId> list_probe_targets(const ClusterMap& map, ServerId prober_id) {
  struct Domain {
    std::vector<ServerId> servers;
    std::vector<ServerId> probers;
  };
  const proto::ServerRecord* prober = map.get_servers().find(prober_id);
  if (prober == nullptr || prober->state() == proto::OUT) return {};
  std::map<uint64_t, Domain> domains;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.mode() != proto::REMOVED) domains[get_failure_domain(server)].servers.push_back(id);
    if (server.state() != proto::OUT) domains[get_failure_domain(server)].probers.push_back(id);
  }
  const auto own_domain = domains.find(get_failure_domain(*prober));
  const std::vector<ServerId>& probers = own_domain->second.probers;
  const size_t own_index = std::ranges::find(probers, prober_id) - probers.begin();
  std::vector<ServerId> targets;
  auto domain = own_domain;
  for (size_t prober_domain_count = 0; prober_domain_count < ListenerProber::kProberCount;) {
    if (++domain == domains.end()) domain = domains.begin();
    if (domain == own_domain) break;
    const std::vector<ServerId>& servers = domain->second.servers;
    for (size_t index = own_index; index < servers.size(); index += probers.size()) targets.push_back(servers[index]);
    prober_domain_count += !domain->second.probers.empty();
  }
  return targets;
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
