#include "library/connection.h"

#include <pthread.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <latch>
#include <mutex>
#include <set>

#include "client/scope_exit.h"
#include "common/log.h"

namespace dcfs::library {
namespace {

// Keeps event loops between two turns, where they hold no lock, for its lifetime.
class LoopPause {
 public:
  explicit LoopPause(const std::set<ClientRuntime*>& runtimes) {
    std::vector<Executor*> executors;
    for (ClientRuntime* runtime : runtimes) std::ranges::copy(runtime->list_executors(), std::back_inserter(executors));
    latches_ = std::make_shared<Latches>(executors.size());
    for (Executor* executor : executors) {
      executor->post([latches = latches_] {
        latches->paused.count_down();
        latches->resumed.wait();
      });
    }
    latches_->paused.wait();
  }
  LoopPause(const LoopPause&) = delete;
  LoopPause& operator=(const LoopPause&) = delete;
  ~LoopPause() { latches_->resumed.count_down(); }

 private:
  struct Latches {
    explicit Latches(size_t loop_count) : paused(static_cast<ptrdiff_t>(loop_count)) {}
    std::latch paused;
    std::latch resumed{1};
  };

  std::shared_ptr<Latches> latches_;
};

struct ProcessState {
  std::atomic<uint64_t> generation = 0;  // The number of forks that led to this process.
  std::atomic<bool> is_exiting = false;
  // Also held while a runtime is created or destroyed, which takes locks in OpenSSL and Protobuf.
  std::mutex mutex;
  std::set<ClientRuntime*> runtimes;
  std::set<ClientRuntime*> connected_runtimes;
  std::optional<LoopPause> pause;
};

// Never destroyed, because it is used while the process exits.
ProcessState& get_process_state() {
  static auto* const state = new ProcessState();
  return *state;
}

// A lock that another thread holds at the fork would stay locked in the child, and hang a new client there.
void prepare_fork() {
  ProcessState& state = get_process_state();
  state.mutex.lock();
  if (!state.is_exiting) state.pause.emplace(state.runtimes);
}

void resume_after_fork() {
  ProcessState& state = get_process_state();
  if (!state.is_exiting) state.pause.reset();
  state.mutex.unlock();
}

void reset_forked_child() {
  ProcessState& state = get_process_state();
  ++state.generation;
  state.runtimes.clear();
  state.connected_runtimes.clear();
  resume_after_fork();
}

// Leaves the loops paused, because the libraries that they use are about to be torn down.
void disconnect_at_exit() {
  ProcessState& state = get_process_state();
  const std::lock_guard lock(state.mutex);
  state.is_exiting = true;
  for (ClientRuntime* runtime : state.connected_runtimes) {
    const Status status = runtime->get_loop().run_task([&] { return runtime->get_file_system().disconnect(); });
    if (!status.is_ok()) DCFS_LOG_ERROR("cannot disconnect at exit: {}", status.get_message());
  }
  state.pause.emplace(state.runtimes);
}

void install_fork_handlers() {
  // Handlers that prepare a fork run in reverse order, and a loop can pause only while the pool is not locked.
  protect_buffer_pool_from_fork();
  DCFS_CHECK(pthread_atfork(prepare_fork, resume_after_fork, reset_forked_child) == 0);
}

Result<std::unique_ptr<ClientRuntime>> start_runtime(const std::filesystem::path& config_path) {
  // The new threads inherit the mask. The application's signals belong to its own threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const client::ScopeExit restore_mask([&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); });

  ProcessState& state = get_process_state();
  const std::lock_guard lock(state.mutex);
  if (state.is_exiting) return Status(ErrorCode::kShutDown, "the process is exiting");
  DCFS_ASSIGN_OR_RETURN(auto runtime, ClientRuntime::create(config_path, Role::kClient));
  runtime->start_transfer_threads();
  state.runtimes.insert(runtime.get());
  // After OpenSSL has registered its own handler, so that this one runs first.
  static const int exit_handler_result = std::atexit(disconnect_at_exit);
  DCFS_CHECK(exit_handler_result == 0);
  return runtime;
}

}  // namespace

Connection::Connection(Identity identity, std::unique_ptr<ClientRuntime> runtime)
    : process_generation_(get_process_state().generation),
      identity_(std::move(identity)),
      runtime_(std::move(runtime)) {}

Result<std::shared_ptr<Connection>> Connection::create(const std::filesystem::path& config_path) {
  static std::once_flag fork_handlers_installed;
  std::call_once(fork_handlers_installed, install_fork_handlers);
  DCFS_ASSIGN_OR_RETURN(Identity identity, Identity::read_from_process());
  DCFS_ASSIGN_OR_RETURN(auto runtime, start_runtime(config_path));
  std::shared_ptr<Connection> connection(new Connection(std::move(identity), std::move(runtime)), destroy);
  DCFS_RETURN_IF_ERROR(connection->runtime_->connect_file_system());
  ProcessState& state = get_process_state();
  const std::lock_guard lock(state.mutex);
  state.connected_runtimes.insert(connection->runtime_.get());
  return connection;
}

void Connection::destroy(Connection* connection) {
  ProcessState& state = get_process_state();
  const std::lock_guard lock(state.mutex);
  if (!connection->check_usable().is_ok()) return;
  state.runtimes.erase(connection->runtime_.get());
  state.connected_runtimes.erase(connection->runtime_.get());
  delete connection;
}

Status Connection::check_usable() const {
  const ProcessState& state = get_process_state();
  if (process_generation_ != state.generation) {
    return {ErrorCode::kForked, "the client was created before fork(): call dcfs_connect in the child process"};
  }
  return state.is_exiting ? Status(ErrorCode::kShutDown, "the process is exiting") : Status();
}

}  // namespace dcfs::library
