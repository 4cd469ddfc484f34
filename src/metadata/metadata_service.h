#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "raft/host/replica.h"

namespace dcfs {

// Serves proto/metadata.proto on every server, for the shards that the server leads.
class MetadataService {
 public:
  explicit MetadataService(ClusterClient& cluster);
  ~MetadataService();

  // For a replica of any shard. The state machine is destroyed before this service.
  std::unique_ptr<StateMachine> create_state_machine(Replica& replica);

 private:
  class Dispatcher;

  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace dcfs
