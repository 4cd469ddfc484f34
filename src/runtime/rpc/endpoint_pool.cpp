#include "runtime/rpc/endpoint_pool.h"

#include <pthread.h>

#include <algorithm>
#include <system_error>

#include "common/log.h"
#include "runtime/async/event_loop.h"

namespace dcfs {

EndpointPool::Worker::Worker(const RpcEndpoint& main_endpoint, const TransportFactory& create_transport)
    : executor(std::make_unique<EventLoop>("dcfs-transfer")) {
  executor->run_function([&] {
    transport = create_transport();
    endpoint.emplace(*transport).share_process_state(main_endpoint);
    mailbox.emplace();
    DCFS_CHECK(pthread_getcpuclockid(pthread_self(), &cpu_clock) == 0);
  });
}

EndpointPool::Worker::~Worker() {
  executor->run_function([&] {
    mailbox.reset();
    endpoint.reset();
    transport.reset();
  });
}

EndpointPool::EndpointPool(size_t max_thread_count, const RpcEndpoint& main_endpoint, TransportFactory create_transport,
                           EndpointPoolGrowth growth)
    : max_thread_count_(max_thread_count),
      main_endpoint_(main_endpoint),
      create_transport_(std::move(create_transport)),
      growth_(growth),
      used_thread_count_(std::min(max_thread_count, growth.initial_thread_count)) {
  DCFS_CHECK(max_thread_count > 0);
  while (workers_.size() < used_thread_count_)
    workers_.push_back(std::make_unique<Worker>(main_endpoint_, create_transport_));
}

EndpointPool::~EndpointPool() = default;

// Each call starts at most one thread, because that blocks the caller.
void EndpointPool::grow_if_busy() {
  if (!may_grow_ || used_thread_count_ == max_thread_count_) return;
  if (workers_.size() == used_thread_count_ && !sample_load()) return;
  try {
    workers_.push_back(std::make_unique<Worker>(main_endpoint_, create_transport_));
  } catch (const std::system_error& error) {
    DCFS_LOG_INFO("cannot start more than {} transfer threads: {}", workers_.size(), error.what());
    max_thread_count_ = workers_.size();
  }
  if (workers_.size() == std::min(growth_.factor * used_thread_count_, max_thread_count_))
    used_thread_count_ = workers_.size();
}

bool EndpointPool::sample_load() {
  const TimePoint now = get_time();
  if (now < sample_time_ + growth_.sample_interval) return false;
  Duration cpu_time{};
  for (const auto& worker : workers_) {
    timespec time{};
    clock_gettime(worker->cpu_clock, &time);
    cpu_time += time.tv_sec * 1s + time.tv_nsec * 1ns;
  }
  const double busy_thread_count = to_seconds(cpu_time - std::exchange(sampled_cpu_time_, cpu_time)) /
                                   to_seconds(now - std::exchange(sample_time_, now));
  return busy_thread_count >= growth_.min_utilization * static_cast<double>(used_thread_count_);
}

std::vector<Executor*> EndpointPool::list_executors() const {
  std::vector<Executor*> executors;
  executors.reserve(workers_.size());
  for (const auto& worker : workers_) executors.push_back(worker->executor.get());
  return executors;
}

}  // namespace dcfs
