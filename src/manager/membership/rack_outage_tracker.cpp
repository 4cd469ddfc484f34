#include "manager/membership/rack_outage_tracker.h"

#include <algorithm>
#include <vector>

namespace dcfs::manager {

void RackOutageTracker::observe_down_servers(std::span<const ServerId> down_servers, TimePoint now) {
  servers_with_outage_.clear();
  if (map_.get_settings().max_pieces_per_rack == 0 || down_servers.size() < 2) return;
  std::map<uint32_t, std::vector<const proto::ServerRecord*>> racks;
  for (const auto& [id, server] : map_.get_servers().get_records()) {
    if (server.has_placement_rack() && server.state() != proto::OUT) racks[server.placement_rack()].push_back(&server);
  }
  const auto is_down = [&](const proto::ServerRecord* server) {
    return std::ranges::binary_search(down_servers, server->id());
  };
  for (const auto& [rack, servers] : racks) {
    if (servers.size() < 2 || !std::ranges::all_of(servers, is_down)) continue;
    for (const proto::ServerRecord* server : servers) {
      servers_with_outage_.insert(server->id());
      last_outage_times_[server->id()] = now;
    }
  }
}

void RackOutageTracker::record_possible_return(const proto::ServerRecord& server, TimePoint time) {
  if (map_.get_settings().max_pieces_per_rack == 0 || !server.has_placement_rack()) return;
  for (const auto& [id, other] : map_.get_servers().get_records()) {
    if (other.state() == proto::DOWN && other.has_placement_rack() && other.placement_rack() == server.placement_rack())
      last_outage_times_[id] = std::max(get_last_outage_time(id), time);
  }
}

TimePoint RackOutageTracker::get_last_outage_time(ServerId server) const {
  const auto position = last_outage_times_.find(server);
  return position == last_outage_times_.end() ? TimePoint::min() : position->second;
}

}  // namespace dcfs::manager
