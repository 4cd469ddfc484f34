#include "cluster/data_router.h"

namespace dcfs {
namespace {

// Each return to a direct route that is still broken costs the timeout of one call.
constexpr Duration kRelayDuration = 5min;

}  // namespace

bool DataRouter::is_route_failure(const Status& status) {
  const ErrorCode code = status.get_code();
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable || code == ErrorCode::kUnavailable;
}

Route DataRouter::get_route(ServerId server) {
  Route route{map_.get_servers().find(server)->data_address(), ""};
  const auto relay = relays_.find(server);
  if (relay != relays_.end() && get_time() < relay->second.expiry_time) route.relay = relay->second.address;
  return route;
}

void DataRouter::replace_route(ServerId server, const Route& failed_route) {
  if (get_route(server) != failed_route) return;
  relays_.erase(server);
  if (!failed_route.relay.empty()) return;
  std::vector<const Address*> candidates;
  for (const auto& [id, record] : map_.get_servers().get_records()) {
    if (record.state() == proto::UP && id != server) candidates.push_back(&record.address());
  }
  if (candidates.empty()) return;
  relays_[server] = {*candidates[get_random()() % candidates.size()], get_time() + kRelayDuration};
}

}  // namespace dcfs
