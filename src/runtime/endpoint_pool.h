#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/rpc.h"

namespace dcfs {

// Threads that each have an event loop and an RpcEndpoint of their own, so that one executor can move the socket
// copies and the checksums of its bulk transfers to other cores. A simulation has no pool.
//
// Create and destroy it outside any executor. It must outlive its calls, and their executors must outlive it.
class EndpointPool {
 public:
  using TransportFactory = std::function<std::unique_ptr<Transport>()>;

  EndpointPool(size_t thread_count, const TransportFactory& create_transport);
  ~EndpointPool();

  std::vector<Executor*> list_executors() const;

  // Awaits `function(endpoint)` on a thread. Equal values of `affinity` select the same one, and so share connections.
  // A cancellation reaches that thread only later, so `function` must own what it uses.
  template <typename T>
  Task<T> run(uint64_t affinity, std::function<Task<T>(RpcEndpoint&)> function) {
    const auto result = std::make_shared<std::optional<T>>();
    co_await run_job(affinity, [result, function = std::move(function)](RpcEndpoint& endpoint) -> Task<> {
      result->emplace(co_await function(endpoint));
    });
    co_return std::move(**result);
  }

 private:
  struct Job;
  struct Worker;

  Task<> run_job(uint64_t affinity, std::function<Task<>(RpcEndpoint&)> function);

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace dcfs
