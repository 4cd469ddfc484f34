#pragma once

#include <map>
#include <span>

#include "cluster/cluster_client.h"

namespace dcfs {

// Checks that a few other servers answer, and accept new connections, at both of their addresses. A heartbeat shows
// only that its sender can open connections. Together, the probers cover each server from kProberCount other failure
// domains, if there are that many. With a rack limit, no placement rack has a majority of a server's probers.
class ListenerProber {
 public:
  static constexpr size_t kProberCount = 5;
  // The manager may hear that a server is unreachable for this long after it has begun to answer again.
  static constexpr Duration kMaxReportAge = 8s;

  ListenerProber(ClusterClient& cluster, ServerId own_id);

  std::vector<ServerId> list_unreachable_servers() const;

 private:
  struct Target {
    uint32_t failure_count = 0;                   // Of consecutive pings.
    std::optional<TimePoint> first_connect_time;  // Of the attempts since the last one that succeeded.
    Duration round_trip{};                        // Of the last answered probe.
    TaskScope scope;
  };

  Task<> run_probes();
  Task<> probe_server(ServerId id);
  // Sets `has_answered` when it ends. A late answer still resets the failure count.
  Task<> ping_server(ServerId id, Future<bool> has_answered);
  Task<> run_connect_probes(ServerId id);
  Task<bool> connect_to_server(ServerId id);

  ClusterClient& cluster_;
  const ServerId own_id_;
  std::map<ServerId, Target> targets_;
  TaskScope scope_;
};

// Returns the servers that `prober_id` probes.
std::vector<ServerId> list_probe_targets(const ClusterMap& map, ServerId prober_id);
// True if the reports of `probers` suffice to declare a server unreachable.
bool is_prober_majority(const ClusterMap& map, std::span<const ServerId> probers);

}  // namespace dcfs
