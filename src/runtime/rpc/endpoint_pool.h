#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/async/mailbox.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// Threads that each have an event loop and an RpcEndpoint of their own, so that one executor can move the socket
// copies and the checksums of its bulk transfers to other cores. A simulation has no pool.
//
// Create and destroy it outside any executor. It must outlive its calls, and their executors must outlive it.
class EndpointPool {
 public:
  using TransportFactory = std::function<std::unique_ptr<Transport>()>;

  // The endpoints share the process state of `main_endpoint`.
  EndpointPool(size_t thread_count, const RpcEndpoint& main_endpoint, const TransportFactory& create_transport);
  ~EndpointPool();

  std::vector<Executor*> list_executors() const;

  // Awaits `function(endpoint)` on a thread. Equal values of `affinity` select the same one, and so share connections.
  // A cancellation reaches that thread only later, so `function` must own what it uses.
  template <typename T>
  Task<T> run(uint64_t affinity, std::function<Task<T>(RpcEndpoint&)> function) {
    Worker& worker = *workers_[affinity % workers_.size()];
    return worker.mailbox->call([&worker, function = std::move(function)] { return function(*worker.endpoint); });
  }

 private:
  struct Worker {
    Worker(const RpcEndpoint& main_endpoint, const TransportFactory& create_transport);
    ~Worker();

    std::unique_ptr<Executor> executor;
    std::unique_ptr<Transport> transport;
    std::optional<RpcEndpoint> endpoint;
    std::optional<Mailbox> mailbox;
  };

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace dcfs
