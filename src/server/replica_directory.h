#pragma once

#include <map>

#include "cluster/cluster_client.h"
#include "raft/host/raft_host.h"
#include "server/generation_service.h"

namespace dcfs {

// Finds replicas without a map or a leader: the manager's after a power cut, and those whose addresses have changed.
// Servers register such replicas with their first live seed, and get the other servers' registrations in return.
class ReplicaDirectory {
 public:
  ReplicaDirectory(ClusterClient& cluster, RaftHost& raft, const GenerationService& generations,
                   proto::ServerRecord server, std::vector<Address> seeds);

  // Call it after `raft` has started.
  void start();

 private:
  using Exchange = proto::ExchangeReplicaLocations;
  struct Registration {
    proto::ReplicaLocation location;
    TimePoint expiry;
  };

  Exchange::Response register_replicas(const Exchange::Request& request);
  Task<> run_exchanges();
  Exchange::Request make_request() const;
  Task<> exchange_with_seed(Address seed, Exchange::Request request);
  void use_locations(const Exchange::Response& response);
  Task<> verify_location(proto::ReplicaLocation location);

  ClusterClient& cluster_;
  RaftHost& raft_;
  const GenerationService& generations_;
  const proto::ServerRecord server_;
  const std::vector<Address> seeds_;
  std::map<std::pair<RaftGroupId, ServerId>, Registration> registrations_;
  RpcService service_;
  TaskScope scope_;
};

}  // namespace dcfs
