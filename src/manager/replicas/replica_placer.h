#pragma once

#include <functional>
#include <string>

#include "manager/replicas/leader_spreader.h"
#include "manager/replicas/replica_repairer.h"

namespace dcfs::manager {

// Keeps every Raft group, the manager's included, at full strength in distinct failure domains. It bootstraps shards,
// and runs one loop for each group that publishes its members and has it repaired and its leader placed. It runs on the
// manager's leader and keeps no durable state: destroy it when leadership ends.
class ReplicaPlacer {
 public:
  struct Callbacks {
    // Commits `record` to the map, under a new epoch.
    std::function<Task<Status>(proto::RaftGroupRecord record)> publish_raft_group;
    std::function<void(std::string description)> record_event;
  };
  using Summary = ReplicaMonitor::Summary;

  // `map` is the manager's applied map.
  ReplicaPlacer(ClusterClient& cluster, const ClusterMap& map, Callbacks callbacks);

  // Call it with every heartbeat of a registered server.
  void observe_heartbeat(const proto::Heartbeat::Request& heartbeat) { monitor_.observe_heartbeat(heartbeat); }
  // Allows shards to be bootstrapped. Call it at the start of leadership if the cluster is initialized, or once it is.
  void enable_shards() { are_shards_enabled_ = true; }
  Summary get_summary(std::optional<uint64_t> ignored_domain = {}) const {
    return monitor_.get_summary(ignored_domain);
  }

 private:
  Task<> manage_groups();
  bool is_manager_recovered() const;
  std::map<ServerId, proto::ReplicaReport> list_replica_reports(RaftGroupId raft_group) const;
  Task<> adopt_shard(RaftGroupId raft_group);
  Task<Status> add_shard();
  Task<> found_group(proto::RaftGroupRecord record);
  Task<> supervise_group(RaftGroupId raft_group);
  Task<Status> publish_status(RaftGroupId raft_group, const RaftStatus& status);
  uint32_t get_target_shard_count() const;

  ClusterClient& cluster_;
  const ClusterMap& map_;
  const Callbacks callbacks_;
  ReplicaMonitor monitor_;
  ReplicaRepairer repairer_;
  LeaderSpreader spreader_;
  bool are_shards_enabled_ = false;
  TaskScope scope_;
};

}  // namespace dcfs::manager
