#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "raft/host/replica.h"

namespace dcfs {

namespace manager {
class Leader;
}  // namespace manager

// Serves proto/manager.proto and WatchManagerMap on every server. Without a leading replica it returns kNotLeader.
class ManagerService {
 public:
  explicit ManagerService(ClusterClient& cluster);
  ~ManagerService();

  // For the replica of kManagerRaftGroup. The state machine is destroyed before this service.
  std::unique_ptr<StateMachine> create_state_machine(Replica& replica);

 private:
  class ManagerStateMachine;

  template <typename Method>
  void add_leader_method(Role minimum_role);

  ClusterClient& cluster_;
  std::unique_ptr<manager::Leader> leader_;  // Null unless this server's replica leads.
  RpcService service_;
};

}  // namespace dcfs
