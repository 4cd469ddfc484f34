#pragma once

#include <set>

#include "cluster/routing/drive_call.h"
#include "cluster/routing/route.h"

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

  // Like dcfs::call_drive(), for a method without a payload. The router's map must be that of `cluster`.
  template <typename Method>
  Task<Result<typename Method::Response>> call_drive(ClusterClient& cluster, DriveId drive,
                                                     typename Method::Request request, Duration timeout) {
    const proto::ServerRecord* server = map_.find_server_of_drive(drive);
    const bool is_up = server != nullptr && server->state() == proto::UP;
    if (is_up && unreached_servers_.contains(server->id())) {
      auto routed_call = call<Method>(server->id(), std::move(request), timeout);
      co_return co_await run_until_server_leaves(cluster, *server, server->data_address(), std::move(routed_call));
    }
    auto reply = co_await dcfs::call_drive<Method>(cluster, drive, std::move(request), {}, {timeout});
    if (reply.is_ok()) co_return std::move(reply->response);
    if (is_up && is_route_failure(reply.get_status())) unreached_servers_.insert(server->id());
    co_return reply.get_status();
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
