#pragma once

#include <map>

#include "cluster/cluster_client.h"

namespace dcfs {

// Checks that a few other servers answer at both of their addresses. A heartbeat shows only that its sender can open
// connections. Together, the probers cover each server from kProberCount other failure domains, if there are that many.
class ListenerProber {
 public:
  static constexpr size_t kProberCount = 5;
  // The manager may hear that a server is unreachable for this long after it has begun to answer again.
  static constexpr Duration kMaxReportAge = 8s;

  ListenerProber(ClusterClient& cluster, ServerId own_id);

  std::vector<ServerId> list_unreachable_servers() const;

 private:
  Task<> run_probes();
  Task<> probe_server(ServerId id);

  ClusterClient& cluster_;
  const ServerId own_id_;
  std::map<ServerId, uint32_t> failure_counts_;  // Of the consecutive probes of each target.
  TaskScope scope_;
};

// Returns the servers that `prober_id` probes.
std::vector<ServerId> list_probe_targets(const ClusterMap& map, ServerId prober_id);

}  // namespace dcfs
