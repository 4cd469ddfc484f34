#include "cluster/routing/peer_connector.h"

#include <algorithm>

#include "common/timeouts.h"
#include "proto/rpc.pb.h"

namespace dcfs {
namespace {

// Spreads the handshakes, so that a client read meets at most one.
constexpr Duration kMinPingInterval = 50ms;
// The interval is also this multiple of the last ping's duration, so that busy processes get fewer handshakes.
constexpr int kPingIntervalFactor = 10;
constexpr Duration kRoundInterval = 1min;

}  // namespace

PeerConnector::PeerConnector(ClusterClient& cluster, std::vector<ConnectionType> types, ServerId first_server,
                             LimitFunction get_limit)
    : cluster_(cluster), types_(std::move(types)), first_server_(first_server), get_limit_(std::move(get_limit)) {
  scope_.spawn(keep_connections());
}

Task<> PeerConnector::keep_connections() {
  const ClusterMap& map = cluster_.get_map();
  while (map.get_groups().get_group_count() == 0) {
    co_await cluster_.wait_for_epoch(map.get_epoch() + 1, TimePoint::max());
  }
  while (true) {
    for (const ServerId id : list_servers()) {
      for (const ConnectionType& type : types_) co_await open_connection(cluster_, id, type);
    }
    co_await sleep_for(kRoundInterval);
  }
}

std::vector<ServerId> PeerConnector::list_servers() const {
  std::vector<ServerId> servers;
  for (const auto& [id, server] : cluster_.get_map().get_servers().get_records()) servers.push_back(id);
  std::ranges::rotate(servers, std::ranges::lower_bound(servers, first_server_));
  servers.resize(std::min(servers.size(), get_limit_(servers.size())));
  return servers;
}

Task<> open_connection(ClusterClient& cluster, ServerId id, PeerConnector::ConnectionType type) {
  const proto::ServerRecord* server = cluster.get_map().get_servers().find(id);
  if (server == nullptr || server->state() != proto::UP) co_return;
  const auto ping = [address = server->data_address(), type](RpcEndpoint& endpoint) {
    return endpoint.call<proto::Ping>(address, {}, {timeouts::kStallTimeout, type.traffic_class});
  };
  const TimePoint start_time = get_time();
  // The call opens the connection. If it fails, the first use opens it instead.
  std::ignore = co_await (type.pool == nullptr ? ping(cluster.get_endpoint())
                                               : type.pool->run<Result<proto::Ping::Response>>(id, ping));
  co_await sleep_for(std::max(kMinPingInterval, kPingIntervalFactor * (get_time() - start_time)));
}

}  // namespace dcfs
