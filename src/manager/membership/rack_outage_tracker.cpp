#include "manager/membership/rack_outage_tracker.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace dcfs::manager {

std::set<uint64_t> RackOutageTracker::observe_down_domains(std::set<uint64_t> down_domains, TimePoint now) {
  observation_time_ = now;
  const auto limit = static_cast<int>(map_.get_settings().max_pieces_per_rack);
  if (limit == 0 || down_domains.size() < 2) return down_domains;
  std::map<uint32_t, std::vector<const proto::ServerRecord*>> racks;
  for (const auto& [id, server] : map_.get_servers().get_records()) {
    if (server.has_placement_rack() && server.state() != proto::OUT) racks[server.placement_rack()].push_back(&server);
  }
  const auto is_down = [&](const proto::ServerRecord* server) {
    return down_domains.contains(get_failure_domain(*server));
  };
  for (const auto& [rack, servers] : racks) {
    if (servers.size() < 2 || !std::ranges::all_of(servers, is_down)) continue;
    for (const proto::ServerRecord* server : servers) last_outage_times_[server->id()] = now;
    for (const proto::ServerRecord* server : std::views::drop(servers, limit))
      down_domains.erase(get_failure_domain(*server));
  }
  return down_domains;
}

TimePoint RackOutageTracker::get_last_outage_time(ServerId server) const {
  const auto position = last_outage_times_.find(server);
  return position == last_outage_times_.end() ? TimePoint::min() : position->second;
}

}  // namespace dcfs::manager
