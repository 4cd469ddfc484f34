#include "runtime/endpoint_pool.h"

#include "runtime/event_loop.h"

namespace dcfs {

struct EndpointPool::Job {
  void end() {
    has_ended = true;
    ended.notify_all();
  }

  // These belong to the worker's thread.
  std::function<Task<>(RpcEndpoint&)> function;
  bool has_ended = false;
  Condition ended;

  // These belong to the caller's thread.
  Executor& caller = Executor::get_current();
  Future<bool> completion;
};

struct EndpointPool::Worker {
  explicit Worker(const TransportFactory& create_transport) {
    loop.run_function([&] {
      transport = create_transport();
      endpoint.emplace(*transport);
    });
  }

  ~Worker() {
    loop.run_function([&] {
      jobs.cancel();
      endpoint.reset();
      transport.reset();
    });
  }

  Task<> execute(std::shared_ptr<Job> job) {
    // The function's buffers are released here, and not with the last reference to the job.
    const auto function = std::exchange(job->function, nullptr);
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      co_await function(*endpoint);
      job->caller.post([completion = job->completion] { completion.set(true); });
      job->end();
    });
    while (!job->has_ended) co_await job->ended.wait();
  }

  EventLoop loop{"dcfs-transfer"};
  std::unique_ptr<Transport> transport;
  std::optional<RpcEndpoint> endpoint;
  TaskScope jobs;
};

EndpointPool::EndpointPool(size_t thread_count, const TransportFactory& create_transport) {
  DCFS_CHECK(thread_count > 0);
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<Worker>(create_transport));
}

EndpointPool::~EndpointPool() = default;

std::vector<Executor*> EndpointPool::list_executors() const {
  std::vector<Executor*> executors;
  executors.reserve(workers_.size());
  for (const auto& worker : workers_) executors.push_back(&worker->loop);
  return executors;
}

Task<> EndpointPool::run_job(uint64_t affinity, std::function<Task<>(RpcEndpoint&)> function) {
  struct CancellationGuard {
    ~CancellationGuard() {
      if (!job->completion.is_ready()) worker.loop.post([job = job] { job->end(); });
    }

    Worker& worker;
    std::shared_ptr<Job> job;
  };
  Worker& worker = *workers_[affinity % workers_.size()];
  const auto job = std::make_shared<Job>();
  job->function = std::move(function);
  worker.loop.post([&worker, job] { worker.jobs.spawn(worker.execute(job)); });
  const CancellationGuard guard{worker, job};
  co_await job->completion.wait();
}

}  // namespace dcfs
