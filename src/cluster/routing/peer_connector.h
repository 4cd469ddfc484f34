#pragma once

#include <functional>

#include "cluster/cluster_client.h"
#include "runtime/rpc/endpoint_pool.h"

namespace dcfs {

// Opens connections to the data addresses of the servers before they are needed, and again after they were lost.
// Otherwise a checkpoint or a rebuild starts with a burst of handshakes on the threads that serve client reads.
class PeerConnector {
 public:
  struct ConnectionType {
    TrafficClass traffic_class = TrafficClass::kControl;
    EndpointPool* pool = nullptr;  // Owns the connection, with the server id as affinity. Null for the own endpoint.
  };
  // Returns to how many of `server_count` servers it may connect.
  using LimitFunction = std::function<size_t(size_t server_count)>;

  // Connects to the servers in cyclic order of their ids from `first_server`.
  PeerConnector(ClusterClient& cluster, std::vector<ConnectionType> types, ServerId first_server,
                LimitFunction get_limit);

 private:
  Task<> keep_connections();
  std::vector<ServerId> list_servers() const;

  ClusterClient& cluster_;
  const std::vector<ConnectionType> types_;
  const ServerId first_server_;
  const LimitFunction get_limit_;
  TaskScope scope_;
};

// Opens one connection to the data address of the server `id` if it is up, and then waits until the next may be opened.
Task<> open_connection(ClusterClient& cluster, ServerId id, PeerConnector::ConnectionType type);

}  // namespace dcfs
