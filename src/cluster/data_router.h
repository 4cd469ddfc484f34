#pragma once

#include <map>

#include "cluster/route.h"

namespace dcfs {

// Makes a Raft leader's calls to the data endpoints of servers. A server can be up and yet cut off from the leader, so
// the calls that follow a failed direct one go through another server.
class DataRouter {
 public:
  DataRouter(RpcEndpoint& endpoint, const ClusterMap& map) : endpoint_(endpoint), map_(map) {}

  // `server` must be in the map.
  template <typename Method>
  Task<Result<typename Method::Response>> call(ServerId server, typename Method::Request request, Duration timeout) {
    const Route route = get_route(server);
    auto response = co_await call_on_route<Method>(endpoint_, route, std::move(request), timeout);
    if (is_route_failure(response.get_status())) replace_route(server, route);
    co_return response;
  }

  // True if a repetition of the call would take another route.
  static bool is_route_failure(const Status& status);

 private:
  struct Relay {
    Address address;
    TimePoint expiry_time;
  };

  Route get_route(ServerId server);
  void replace_route(ServerId server, const Route& failed_route);

  RpcEndpoint& endpoint_;
  const ClusterMap& map_;
  std::map<ServerId, Relay> relays_;  // By destination.
};

}  // namespace dcfs
