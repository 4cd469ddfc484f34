#include "storage/peer_connector.h"

#include <algorithm>

#include "proto/rpc.pb.h"

namespace dcfs::storage {
namespace {

// The fraction of its peers that a worker must be expected to call for all of them to be connected in advance.
constexpr double kMinPeerFraction = 0.25;
// Spreads the handshakes, so that a client read meets at most one.
constexpr Duration kPingInterval = 50ms;
constexpr Duration kPingTimeout = 500ms;
// With the duration of a round, it is below the time after which an idle connection closes.
constexpr Duration kRoundInterval = 1min;
// Inventories use the first, and pieces the second.
constexpr std::array kTrafficClasses{TrafficClass::kControl, TrafficClass::kGentleRebuild};

}  // namespace

PeerConnector::PeerConnector(ClusterClient& cluster, ServerId server_id) : cluster_(cluster), server_id_(server_id) {
  scope_.spawn(keep_connections());
}

Task<> PeerConnector::keep_connections() {
  const ClusterMap& map = cluster_.get_map();
  while (true) {
    while (!needs_most_peers()) co_await cluster_.wait_for_epoch(map.get_epoch() + 1, TimePoint::max());
    std::vector<ServerId> peers;
    for (const auto& [id, server] : map.get_servers().get_records()) {
      if (id != server_id_) peers.push_back(id);
    }
    std::ranges::shuffle(peers, get_random());
    for (const ServerId id : peers) co_await ping_server(id);
    co_await sleep_for(kRoundInterval);
  }
}

// The groups of a lost server are spread over all workers, and each group has a source in all its other slots.
bool PeerConnector::needs_most_peers() const {
  const ClusterMap& map = cluster_.get_map();
  if (map.get_groups().get_group_count() == 0) return false;
  const auto server_count = static_cast<double>(map.get_servers().get_records().size());
  const double width = map.get_settings().data_piece_count + map.get_settings().parity_piece_count;
  const double groups_per_server = static_cast<double>(map.get_groups().get_group_count()) * width / server_count;
  const double calls_per_worker = groups_per_server / server_count * (width - 1);
  return calls_per_worker >= kMinPeerFraction * server_count;
}

Task<> PeerConnector::ping_server(ServerId id) {
  for (const TrafficClass traffic_class : kTrafficClasses) {
    const proto::ServerRecord& server = *cluster_.get_map().get_servers().find(id);
    if (server.state() != proto::UP) co_return;
    // The call opens the connection. If it fails, a rebuild opens it instead.
    std::ignore =
        co_await cluster_.get_endpoint().call<proto::Ping>(server.data_address(), {}, {kPingTimeout, traffic_class});
    co_await sleep_for(kPingInterval);
  }
}

}  // namespace dcfs::storage
