#pragma once

#include <deque>
#include <memory>

#include "bench/full_server/scenario.h"

namespace dcfs::bench::full_server {

// Survivors of the cluster, each with its own address and connections, as sources of the real server's rebuild.
//
// All survivors do the same work, so the real server must supply as much as it fetches. A synthetic server therefore
// answers a read by making the same read of the real server's dataset. It is then as slow as a real source under the
// same load, and the real server's worker verifies every supplied byte. In the fair mode, those reads bypass it.
class SyntheticServers {
 public:
  explicit SyntheticServers(const Scenario& scenario);

  // Together, all synthetic servers have the traffic of one real server, so they share the link of `link_owner`.
  Status add_server(ServerId id, const RpcEndpoint& link_owner);

 private:
  const Scenario& scenario_;
  std::unique_ptr<Transport> transport_;
  std::deque<RpcEndpoint> endpoints_;
  std::deque<RpcService> services_;
};

}  // namespace dcfs::bench::full_server
