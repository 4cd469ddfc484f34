#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "proto/manager.pb.h"

namespace dcfs::manager {

using RaftStatus = proto::GetRaftStatus::Response;

inline constexpr Duration kReplicaCheckInterval = 100ms;
inline constexpr Duration kReplicaCallTimeout = 2s;

// Judges the replicas of every Raft group, from the map, the heartbeats and what the groups' leaders report.
class ReplicaMonitor {
 public:
  // Ordered from best to worst. The first three work.
  enum class MemberState { kHealthy, kDraining, kDamaged, kDown, kLost };

  struct ServerReport {
    TimePoint time;
    std::vector<proto::ReplicaReport> replicas;
    std::set<RaftGroupId> diverged_groups;
    uint64_t incarnation = 0;
    bool has_metadata_disk_fault = false;
    TimePoint restart_time = TimePoint::min();  // When this leader last saw the incarnation change.
  };

  struct Summary {
    bool is_fully_replicated() const { return has_all_shards && health == proto::GetClusterStatus::HEALTHY; }

    proto::GetClusterStatus::Health health = proto::GetClusterStatus::HEALTHY;  // Of the worst group.
    bool has_all_shards = false;                                                // False until the first shards exist.
    bool is_provisional = false;  // Some voter awaits its first observation, so `health` may be too pessimistic.
    std::set<ServerId> leader_servers;
    std::set<ServerId> replica_servers;
    std::vector<RaftGroupId> groups_without_quorum;
    std::vector<std::string> faults;
    std::vector<std::string> warnings;
  };

  explicit ReplicaMonitor(const ClusterMap& map);

  void observe_heartbeat(const proto::Heartbeat::Request& heartbeat);
  void observe_members(RaftGroupId raft_group, const RaftStatus& status, TimePoint status_request_time);
  // Notes that a server which is up could not create a replica, or keep one working.
  void record_failure(ServerId server);

  // Of those that record_failure() has noted, unless the last one was long ago.
  uint32_t get_failure_count(ServerId server) const;
  // Returns the `diverged_server_ids` that `record` should have.
  std::set<ServerId> list_diverged_servers(const proto::RaftGroupRecord& record) const;
  // Returns nothing unless the member is damaged or stalled.
  std::optional<std::string> describe_fault(RaftGroupId raft_group, const proto::RaftMember& member) const;
  const std::map<ServerId, ServerReport>& get_reports() const { return reports_; }
  // These reflect the server states now in the map.
  MemberState get_member_state(RaftGroupId raft_group, const proto::RaftMember& member) const;
  bool is_redundant(RaftGroupId raft_group, const proto::RaftMember& member) const;
  // For the health, the voters in the failure domain `ignored_domain` count as redundant.
  proto::GetClusterStatus::Health assess_group(const proto::RaftGroupRecord& record,
                                               std::optional<uint64_t> ignored_domain = {}) const;
  Summary get_summary(std::optional<uint64_t> ignored_domain = {}) const;

 private:
  struct MemberObservation {
    TimePoint first_seen_time;
    TimePoint last_current_time;          // When the last status was requested that showed it to have caught up.
    std::optional<TimePoint> stall_time;  // Since when its leader has reported it as stalled, while its server was up.
    std::optional<TimePoint> backlog_time;  // Since when its leader has reported unapplied entries.
  };
  struct FailureHistory {
    uint32_t count = 0;
    TimePoint last_time;
  };

  std::optional<TimePoint> find_stall_time(RaftGroupId raft_group, ReplicaId replica) const;
  // Returns nothing unless the member has had unapplied entries for several seconds.
  std::optional<std::string> describe_backlog(RaftGroupId raft_group, const proto::RaftMember& member) const;
  std::string_view find_damage(const proto::RaftMember& member) const;
  const MemberObservation* find_observation(RaftGroupId raft_group, ReplicaId replica) const;
  // True if nothing speaks against the member, and this leader has not had the time to see it catch up.
  bool awaits_observation(RaftGroupId raft_group, const proto::RaftMember& member) const;
  // True if a heartbeat that cannot be older than the replica lacks it.
  bool is_reported_absent(RaftGroupId raft_group, const proto::RaftMember& member) const;
  bool has_quorum(const proto::RaftGroupRecord& record) const;

  const ClusterMap& map_;
  const TimePoint start_time_;
  std::map<ServerId, ServerReport> reports_;
  std::map<RaftGroupId, std::map<ReplicaId, MemberObservation>> observations_;
  std::map<ServerId, FailureHistory> failures_;
};

std::string describe_divergence(RaftGroupId raft_group, ServerId server);

}  // namespace dcfs::manager
