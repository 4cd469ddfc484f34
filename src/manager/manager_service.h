#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "raft/replica.h"

namespace dcfs {

// Serves proto/manager.proto and WatchManagerMap on every server. Without a leading replica it returns kNotLeader.
class ManagerService {
 public:
  explicit ManagerService(ClusterClient& cluster);
  ~ManagerService();

  // For the replica of kManagerRaftGroup. The state machine is destroyed before this service.
  std::unique_ptr<StateMachine> create_state_machine(Replica& replica);
};

}  // namespace dcfs
