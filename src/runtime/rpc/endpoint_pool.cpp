#include "runtime/rpc/endpoint_pool.h"

#include "runtime/async/event_loop.h"

namespace dcfs {

EndpointPool::Worker::Worker(const RpcEndpoint& main_endpoint, const TransportFactory& create_transport)
    : executor(std::make_unique<EventLoop>("dcfs-transfer")) {
  executor->run_function([&] {
    transport = create_transport();
    endpoint.emplace(*transport).share_process_state(main_endpoint);
    mailbox.emplace();
  });
}

EndpointPool::Worker::~Worker() {
  executor->run_function([&] {
    mailbox.reset();
    endpoint.reset();
    transport.reset();
  });
}

EndpointPool::EndpointPool(size_t thread_count, const RpcEndpoint& main_endpoint,
                           const TransportFactory& create_transport) {
  DCFS_CHECK(thread_count > 0);
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<Worker>(main_endpoint, create_transport));
}

EndpointPool::~EndpointPool() = default;

std::vector<Executor*> EndpointPool::list_executors() const {
  std::vector<Executor*> executors;
  executors.reserve(workers_.size());
  for (const auto& worker : workers_) executors.push_back(worker->executor.get());
  return executors;
}

}  // namespace dcfs
