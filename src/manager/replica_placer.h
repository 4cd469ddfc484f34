#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"

namespace dcfs {

// Keeps every Raft group, the manager's included, at full strength in distinct failure domains. It founds shards,
// replaces lost replicas through learners, deletes removed ones and spreads the leaders. It runs on the manager's
// leader and keeps no durable state: destroy it when leadership ends.
class ReplicaPlacer {
 public:
  struct Callbacks {
    // Commits `record` to the map, under a new epoch.
    std::function<Task<Status>(proto::RaftGroupRecord record)> publish_raft_group;
    std::function<void(std::string description)> record_event;
  };

  struct Summary {
    // The most replicas that any group lacks: 1 is degraded, 2 is critical, 3 or more is unavailable.
    uint32_t missing_replica_count = 0;
    bool has_all_shards = false;  // False until the first shards exist.
    std::set<ServerId> leader_servers;
    std::set<ServerId> replica_servers;
  };

  // `map` is the manager's applied map.
  ReplicaPlacer(ClusterClient& cluster, const ClusterMap& map, Callbacks callbacks);

  // Call it with every heartbeat of a registered server.
  void observe_heartbeat(const proto::Heartbeat::Request& heartbeat);
  // Allows shards to be founded. Call it at the start of leadership if the cluster is initialized, or once it is.
  void enable_shards();
  // Reflects the server states now in the map.
  Summary get_summary() const;
};

}  // namespace dcfs
