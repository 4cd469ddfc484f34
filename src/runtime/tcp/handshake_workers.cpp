#include "runtime/tcp/handshake_workers.h"

#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>

#include "common/scope_exit.h"
#include "runtime/async/executor.h"
#include "runtime/async/synchronization.h"

namespace dcfs::tcp {
namespace {

constexpr size_t kThreadCount = 4;

struct Job {
  std::mutex mutex;
  std::function<void()> function;  // Empty after a cancellation.
};

// A thread inherits the raised priority of a server's control thread, which an unauthenticated peer must not get.
void reset_thread_priority() {
  [[maybe_unused]] thread_local const int result = setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()));
}

}  // namespace

HandshakeWorkers::HandshakeWorkers() = default;

HandshakeWorkers::~HandshakeWorkers() = default;

bool HandshakeWorkers::try_start() {
  try {
    if (!threads_) threads_ = std::make_unique<boost::asio::thread_pool>(kThreadCount);
    return true;
  } catch (const boost::system::system_error&) {
    return false;
  }
}

Task<> HandshakeWorkers::run_function(std::function<void()> function) {
  const auto job = std::make_shared<Job>();
  job->function = std::move(function);
  ++pending_count_;
  const client::ScopeExit cancel_job([this, &job] {
    --pending_count_;
    const std::lock_guard lock(job->mutex);
    job->function = nullptr;
  });
  const Future<bool> completion;
  boost::asio::post(*threads_, [job, completion = completion, &executor = Executor::get_current()]() mutable {
    reset_thread_priority();
    const std::lock_guard lock(job->mutex);
    if (!job->function) return;
    job->function();
    executor.post([completion = std::move(completion)] { completion.set(true); });
  });
  co_await completion.wait();
}

}  // namespace dcfs::tcp
