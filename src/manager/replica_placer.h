#pragma once

#include <functional>
#include <map>
#include <optional>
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
    bool is_fully_replicated() const { return has_all_shards && health == proto::GetClusterStatus::HEALTHY; }

    proto::GetClusterStatus::Health health = proto::GetClusterStatus::HEALTHY;  // Of the worst group.
    bool has_all_shards = false;                                                // False until the first shards exist.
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

 private:
  // Ordered from best to worst.
  enum class MemberState { kHealthy, kDraining, kDown, kLost };

  struct ServerReport {
    TimePoint time;
    std::vector<proto::ReplicaReport> replicas;
    uint64_t incarnation = 0;
    TimePoint restart_time = TimePoint::min();  // When this leader last saw the incarnation change.
  };

  struct MemberObservation {
    TimePoint first_seen_time;
    TimePoint last_current_time;  // When the last status was requested that showed it to have caught up.
  };

  using RaftStatus = proto::GetRaftStatus::Response;

  Task<> manage_groups();
  Task<Status> add_shard();
  Task<> supervise_group(RaftGroupId raft_group);
  Task<> found_group(proto::RaftGroupRecord record);
  // Returns true if it changed the membership.
  Task<Result<bool>> repair_group(RaftGroupId raft_group, const RaftStatus& status);
  Task<Status> add_learner(RaftGroupId raft_group, const RaftStatus& status, const proto::RaftMember& learner);
  Task<Status> change_membership(RaftGroupId raft_group, const RaftStatus& status,
                                 proto::ChangeMembership::Request request);
  Task<Status> publish_status(RaftGroupId raft_group, const RaftStatus& status);
  Task<> delete_removed_replicas(RaftGroupId raft_group, const RaftStatus& status, TimePoint status_request_time);
  // Moves the leadership off a server that is not in service, and returns true if it has done so.
  Task<bool> evict_leader(RaftGroupId raft_group, const RaftStatus& status);
  Task<Status> transfer_leadership(RaftGroupId raft_group, ReplicaId successor);
  Task<> spread_leader(RaftGroupId raft_group, const RaftStatus& status);

  void observe_members(RaftGroupId raft_group, const RaftStatus& status, TimePoint status_request_time);
  MemberState get_member_state(RaftGroupId raft_group, const proto::RaftMember& member) const;
  bool is_redundant(RaftGroupId raft_group, const proto::RaftMember& member) const;
  bool is_in_service(ServerId server) const;
  proto::GetClusterStatus::Health assess_group(const proto::RaftGroupRecord& record) const;
  // Returns a new member on the least loaded live server outside the failure domains of `members`.
  std::optional<proto::RaftMember> choose_member(const std::vector<proto::RaftMember>& members) const;
  uint32_t get_target_replica_count() const;
  uint32_t get_target_shard_count() const;

  ClusterClient& cluster_;
  const ClusterMap& map_;
  const Callbacks callbacks_;
  bool are_shards_enabled_ = false;
  std::map<ServerId, ServerReport> reports_;
  std::map<RaftGroupId, std::map<ReplicaId, MemberObservation>> observations_;
  TaskScope scope_;
};

}  // namespace dcfs
