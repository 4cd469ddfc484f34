#pragma once

#include "cluster/cluster_client.h"

namespace dcfs::storage {

// Keeps the connections open that this server would need to rebuild another. Otherwise a rebuild starts with a burst of
// handshakes, each of which occupies the thread that serves client reads: see journal/rebuild-speed.md.
//
// It does nothing in a cluster so large that a rebuild connects each server to few of the others.
class PeerConnector {
 public:
  PeerConnector(ClusterClient& cluster, ServerId server_id);

 private:
  Task<> keep_connections();
  bool needs_most_peers() const;
  Task<> ping_server(ServerId id);

  ClusterClient& cluster_;
  const ServerId server_id_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
