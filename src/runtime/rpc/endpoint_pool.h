#pragma once

#include <ctime>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/async/mailbox.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

struct EndpointPoolGrowth {
  size_t initial_thread_count = 3;
  size_t factor = 4;  // Each step opens new connections to most servers, so there are few steps.
  Duration sample_interval = 50ms;
  // Many processes that share a few cores stay below it, and would gain nothing from more threads.
  double min_utilization = 0.6;
};

// Threads that each have an event loop and an RpcEndpoint of their own, so that one executor can move the socket
// copies and the checksums of its bulk transfers to other cores. A simulation has no pool.
//
// It starts with a few threads, and adds more once those are busy. One executor makes all calls.
//
// Create and destroy it outside any executor. It must outlive its calls, and their executors must outlive it.
class EndpointPool {
 public:
  using TransportFactory = std::function<std::unique_ptr<Transport>()>;

  // The endpoints share the process state of `main_endpoint`, which must exist for as long as the pool can grow.
  EndpointPool(size_t max_thread_count, const RpcEndpoint& main_endpoint, TransportFactory create_transport,
               EndpointPoolGrowth growth = {});
  ~EndpointPool();

  // Another thread than the calling executor may use it only while the pool may not grow.
  std::vector<Executor*> list_executors() const;
  // Call it on the calling executor.
  void set_may_grow(bool may_grow) { may_grow_ = may_grow; }

  // Awaits `function(endpoint)` on a thread. Equal values of `affinity` select the same one until the pool grows, and
  // so share connections. A cancellation reaches that thread only later, so `function` must own what it uses.
  template <typename T>
  Task<T> run(uint64_t affinity, std::function<Task<T>(RpcEndpoint&)> function) {
    grow_if_busy();
    Worker& worker = *workers_[affinity % used_thread_count_];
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
    clockid_t cpu_clock{};
  };

  void grow_if_busy();
  // Returns whether the threads in use have been busy since the last sample, unless that is recent.
  bool sample_load();

  size_t max_thread_count_;
  const RpcEndpoint& main_endpoint_;
  const TransportFactory create_transport_;
  const EndpointPoolGrowth growth_;
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t used_thread_count_;  // Below the number of workers while the pool grows.
  bool may_grow_ = true;
  TimePoint sample_time_;
  Duration sampled_cpu_time_{};
};

}  // namespace dcfs
