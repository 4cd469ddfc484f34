#pragma once

#include <set>

#include "cluster/route.h"

namespace dcfs {

// Makes a Raft leader's calls to the data endpoints of servers. A server can be up and yet cut off from the leader, so
// after a failure each call first searches for a route, until the server answers directly again.
class DataRouter {
 public:
  DataRouter(RpcEndpoint& endpoint, const ClusterMap& map) : endpoint_(endpoint), map_(map) {}

  // `server` must be in the map.
  template <typename Method>
  Task<Result<typename Method::Response>> call(ServerId server, typename Method::Request request, Duration timeout) {
    Route route{map_.get_servers().find(server)->data_address(), ""};
    if (unreached_servers_.contains(server)) route.relay = co_await find_relay(server, route.destination);
    auto response = co_await call_on_route<Method>(endpoint_, route, std::move(request), timeout);
    if (is_route_failure(response.get_status())) unreached_servers_.insert(server);
    co_return response;
  }

  // True if a repetition of the call would search for a route.
  static bool is_route_failure(const Status& status);

 private:
  // Returns an empty address if `destination` answers directly, or through none of a few random servers.
  Task<Address> find_relay(ServerId server, Address destination);

  RpcEndpoint& endpoint_;
  const ClusterMap& map_;
  std::set<ServerId> unreached_servers_;
};

}  // namespace dcfs
