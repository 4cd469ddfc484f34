#pragma once

#include <functional>
#include <string>

#include "cluster/cluster_client.h"
#include "manager/replicas/replica_monitor.h"

namespace dcfs::manager {

// Replaces the lost replicas of a Raft group through learners, one membership change at a time.
class ReplicaRepairer {
 public:
  ReplicaRepairer(ClusterClient& cluster, const ClusterMap& map, ReplicaMonitor& monitor,
                  std::function<void(std::string)> record_event)
      : cluster_(cluster), map_(map), monitor_(monitor), record_event_(std::move(record_event)) {}

  // Returns true if it changed the membership.
  Task<Result<bool>> repair_group(RaftGroupId raft_group, const RaftStatus& status);
  Task<> delete_removed_replicas(RaftGroupId raft_group, const RaftStatus& status, TimePoint status_request_time);

 private:
  using MemberState = ReplicaMonitor::MemberState;

  // Returns a voter that `dcfs init` has numbered sequentially, if the group needs no other repair. Raft cannot tell it
  // from a replica of another such cluster, so it is replaced.
  std::optional<ReplicaId> find_ambiguous_voter(RaftGroupId raft_group, const RaftStatus& status) const;
  // Returns a voter in a rack that exceeds the rack limit, if the group needs no other repair and another rack can take
  // it.
  std::optional<ReplicaId> find_misplaced_voter(RaftGroupId raft_group, const RaftStatus& status) const;
  // Returns the voters by replica id, or nothing unless they are all healthy and at least as many as the target count.
  std::vector<proto::RaftMember> list_voters_if_healthy(RaftGroupId raft_group, const RaftStatus& status) const;
  // `kept` are the members that need no replacement.
  std::optional<proto::RaftMember> choose_learner(RaftGroupId raft_group, const RaftStatus& status,
                                                  const std::vector<proto::RaftMember>& kept);
  Task<Status> add_learner(RaftGroupId raft_group, const RaftStatus& status, const proto::RaftMember& learner);
  Task<Status> change_membership(RaftGroupId raft_group, const RaftStatus& status,
                                 proto::ChangeMembership::Request request);

  ClusterClient& cluster_;
  const ClusterMap& map_;
  ReplicaMonitor& monitor_;
  const std::function<void(std::string)> record_event_;
};

}  // namespace dcfs::manager
