#pragma once

#include <array>
#include <deque>
#include <functional>
#include <vector>

#include "runtime/async/thread_bound.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// Serves the address of one endpoint with several threads. Each further thread has an endpoint of its own, and they all
// share the main endpoint's request budgets, network throttle, link rates and peer health.
//
// The threads take turns at the accepted connections of each traffic class, so a method must be registered on every
// endpoint. Only control connections all stay on the main endpoint, which has index 0.
class EndpointGroup {
 public:
  struct Thread {
    Executor* executor = nullptr;
    std::function<std::unique_ptr<Transport>()> create_transport;  // Called on `executor`.
  };

  // Belongs to the executor of `main_endpoint`. That endpoint and all executors must outlive it.
  EndpointGroup(RpcEndpoint& main_endpoint, const std::vector<Thread>& other_threads);
  ~EndpointGroup();

  size_t get_thread_count() const { return executors_.size(); }
  Executor& get_executor(size_t index) const { return *executors_[index]; }
  // Use the result only on get_executor(index).
  RpcEndpoint& get_endpoint(size_t index) const { return *endpoints_[index]; }

 private:
  struct Member {
    Member(const Thread& thread, const RpcEndpoint& main_endpoint, RpcEndpoint*& result);

    std::unique_ptr<Transport> transport;
    RpcEndpoint endpoint;
  };

  void assign_connection(std::unique_ptr<Connection> connection);

  std::vector<Executor*> executors_;
  std::vector<RpcEndpoint*> endpoints_;
  std::array<size_t, kTrafficClassCount> connection_counts_{};
  std::deque<ThreadBound<Member>> members_;  // For the indexes from 1.
};

}  // namespace dcfs
