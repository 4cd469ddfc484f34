#include "server/replica_suspender.h"

#include <algorithm>

#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs {

void ReplicaSuspender::suspend_replicas(const proto::LockRecovery::Request& request) {
  for (const proto::LockRecovery::Suspension& group : request.suspensions()) {
    for (const RaftHost::HostedReplica& replica : raft_.list_replicas()) {
      if (replica.raft_group_id != group.raft_group_id() || replica.term >= request.first_term()) continue;
      DCFS_LOG_WARNING("a recovery suspends the replica of {}", describe_raft_group(replica.raft_group_id));
      raft_.suspend_replica(replica.raft_group_id, replica.replica_id);
      scope_.spawn(resume_after_cancellation({request.recovery_id(),
                                              request.first_term(),
                                              replica.raft_group_id,
                                              replica.replica_id,
                                              {group.new_members().begin(), group.new_members().end()}}));
    }
  }
}

bool ReplicaSuspender::has_replica(ReplicaId replica_id) const {
  const auto is_selected = [&](const RaftHost::HostedReplica& replica) { return replica.replica_id == replica_id; };
  return std::ranges::any_of(raft_.list_replicas(), is_selected) ||
         std::ranges::any_of(raft_.collect_stopped_replicas(), is_selected);
}

// A recovery that succeeds retires the replica, which also ends the loop.
Task<> ReplicaSuspender::resume_after_cancellation(Suspension suspension) {
  std::vector<proto::RaftMember>& members = suspension.pending_members;
  while (!members.empty() && has_replica(suspension.replica_id)) {
    if (co_await cancel_activation(suspension, members.back())) {
      members.pop_back();
    } else {
      co_await sleep_for(timeouts::kRetryDelay);
    }
  }
  raft_.resume_replica(suspension.raft_group_id, suspension.replica_id);
}

Task<bool> ReplicaSuspender::cancel_activation(const Suspension& suspension, const proto::RaftMember& member) {
  proto::CancelRecovery::Request request;
  request.set_recovery_id(suspension.recovery_id);
  request.set_raft_group_id(suspension.raft_group_id);
  request.set_server_id(member.server_id());
  const auto response =
      co_await endpoint_.call<proto::CancelRecovery>(member.address(), request, {timeouts::kPeerCallTimeout});
  co_return response.is_ok() && response->first_term() < suspension.first_term;
}

}  // namespace dcfs
