#pragma once

#include <map>
#include <set>
#include <span>

#include "cluster/map/cluster_map.h"

namespace dcfs::manager {

// Detects the outages of whole placement racks, whose likely cause is a switch or the power and not the servers. A rack
// has an outage while it has at least two servers that are not OUT, and all of those are down. It detects none unless
// layout.max_pieces_per_rack is set.
class RackOutageTracker {
 public:
  explicit RackOutageTracker(const ClusterMap& map) : map_(map) {}

  // Takes the servers that are down and not OUT, in ascending order.
  void observe_down_servers(std::span<const ServerId> down_servers, TimePoint now);

  // For a new leader: `server` is UP since `time` at the latest, which may have ended an outage of its rack.
  void record_possible_return(const proto::ServerRecord& server, TimePoint time);

  // As of the last observation.
  bool has_outage(ServerId server) const { return servers_with_outage_.contains(server); }
  // Returns TimePoint::min() if the rack of `server` has had no outage.
  TimePoint get_last_outage_time(ServerId server) const;

 private:
  const ClusterMap& map_;
  std::set<ServerId> servers_with_outage_;
  std::map<ServerId, TimePoint> last_outage_times_;
};

}  // namespace dcfs::manager
