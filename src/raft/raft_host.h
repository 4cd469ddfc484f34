#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "raft/raft_options.h"
#include "raft/replica.h"
#include "runtime/rpc.h"

namespace dcfs {

// Runs the Raft replicas of one server and serves the methods of proto/raft.proto.
class RaftHost {
 public:
  // The replica outlives the state machine.
  using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(Replica&)>;

  struct HostedReplica {
    RaftGroupId raft_group_id = 0;
    ReplicaId replica_id = 0;
    uint64_t term = 0;
    bool is_leader = false;
  };

  RaftHost(ServerId server_id, RpcEndpoint& endpoint, KeyValueEngine& engine, StateMachineFactory factory,
           RaftOptions options = {});
  ~RaftHost();

  // Opens the stored replicas. A damaged one is logged and left out, so that the manager replaces it.
  Task<Status> start();
  std::vector<HostedReplica> list_replicas() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace dcfs
