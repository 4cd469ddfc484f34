#pragma once

#include "raft/host/raft_host.h"

namespace dcfs {

// Keeps this server's replicas of the groups that a recovery replaces from voting and appending. No timer ends a
// suspension: a replica resumes once no server can start the new generation any more. See docs/design/recovery.md.
class ReplicaSuspender {
 public:
  ReplicaSuspender(RpcEndpoint& endpoint, RaftHost& raft) : endpoint_(endpoint), raft_(raft) {}

  // Applies `request.suspensions()` before it returns.
  void suspend_replicas(const proto::LockRecovery::Request& request);

 private:
  struct Suspension {
    uint64_t recovery_id = 0;
    uint64_t first_term = 0;
    RaftGroupId raft_group_id = 0;
    ReplicaId replica_id = 0;
    std::vector<proto::RaftMember> pending_members;  // They have started a new replica, or still can.
  };

  bool has_replica(ReplicaId replica_id) const;
  Task<> resume_after_cancellation(Suspension suspension);
  // Returns true if `member` has no replica of the new generation, and will start none.
  Task<bool> cancel_activation(const Suspension& suspension, const proto::RaftMember& member);

  RpcEndpoint& endpoint_;
  RaftHost& raft_;
  TaskScope scope_;
};

}  // namespace dcfs
