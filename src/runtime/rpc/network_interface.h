#pragma once

#include "runtime/rpc/network_throttle.h"
#include "runtime/rpc/paced_connection.h"

namespace dcfs {

// What lies between the RPC layer of one endpoint and its transport.
struct NetworkInterface {
  // The interface must outlive the result.
  std::unique_ptr<Connection> wrap_connection(std::unique_ptr<Connection> connection) const {
    return schedule_connection(throttle->wrap_connection(std::move(connection)), *link_scheduler);
  }
  NetworkLink& get_link() const { return *link_scheduler->link; }

  std::shared_ptr<NetworkThrottle> throttle = std::make_shared<NetworkThrottle>();
  std::unique_ptr<LinkScheduler> link_scheduler = std::make_unique<LinkScheduler>(std::make_shared<NetworkLink>());
};

}  // namespace dcfs
