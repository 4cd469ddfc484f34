#include "library/connection.h"

#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <latch>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>

#include "common/buffer_pool.h"
#include "common/descriptor_limit.h"
#include "common/log.h"
#include "common/scope_exit.h"
#include "common/timeouts.h"
#include "library/call_event.h"
#include "library/heap_exhaustion.h"
#include "runtime/tcp/socket_address.h"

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
  std::atomic<std::thread::id> exiting_thread;
  // Also held while a runtime is created or destroyed, which takes locks in OpenSSL and Protobuf.
  std::mutex mutex;
  std::set<ClientRuntime*> runtimes;
  std::set<Connection*> connections;
  std::optional<LoopPause> pause;
};

// Never destroyed, because it is used while the process exits.
ProcessState& get_process_state() {
  static auto* const state = new ProcessState();
  return *state;
}

// A lock that another thread holds at the fork would stay locked in the child, and hang a new client there.
void prepare_fork() {
  const BlockingCall call;
  ProcessState& state = get_process_state();
  state.mutex.lock();
  if (state.is_exiting) return;
  // The fork of a large process outlasts a session's term, and glibc blocks every allocation meanwhile.
  for (ClientRuntime* runtime : state.runtimes) runtime->set_pausing(true);
  state.pause.emplace(state.runtimes);
}

void resume_after_fork() {
  const BlockingCall call;
  ProcessState& state = get_process_state();
  if (!state.is_exiting) {
    state.pause.reset();
    // It waits for the shards, because the parent of a daemon ends at once, and its locks must not outlast a term.
    for (ClientRuntime* runtime : state.runtimes) runtime->set_pausing(false);
  }
  state.mutex.unlock();
}

void reset_forked_child() {
  ProcessState& state = get_process_state();
  ++state.generation;
  BlockingCall::forget_all();
  // Otherwise the servers would see the parent's connections as open for as long as the child lives.
  for (ClientRuntime* runtime : state.runtimes) {
    for (Executor* executor : runtime->list_executors())
      static_cast<EventLoop*>(executor)->close_inherited_descriptors();
  }
  state.runtimes.clear();
  state.connections.clear();
  resume_after_fork();
}

void install_fork_handlers() {
  // Handlers that prepare a fork run in reverse order, and a loop can pause only while these two hold no lock.
  protect_buffer_pool_from_fork();
  tcp::protect_resolvers_from_fork();
  DCFS_CHECK(pthread_atfork(prepare_fork, resume_after_fork, reset_forked_child) == 0);
}

// Status has no code for EMFILE, and the transport retries after it. The C API converts the exception.
void check_free_descriptor() {
  const int descriptor = eventfd(0, EFD_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "cannot open a descriptor");
  close(descriptor);
}

// A failed allocation on a loop would abort the process, so a client takes the address space for its buffers at once.
void reserve_memory(FileSystemOptions& options) {
  constexpr uint64_t kMinMemoryLimit = 64 * kMiB;
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  options.memory_limit = std::max(std::min<uint64_t>(options.memory_limit, limit.rlim_cur / 8), kMinMemoryLimit);
  reserve_buffer_memory(limit.rlim_cur == RLIM_INFINITY ? kMinMemoryLimit : 2 * options.memory_limit);
}

// An application that uses Protobuf too shares its state, and may free that with ShutdownProtobufLibrary().
void install_protobuf_shutdown_handler() {
  // The handlers run in reverse order, and Protobuf has registered its own when it was loaded.
  google::protobuf::internal::OnShutdownRun([](const void*) { Connection::disconnect_all(); }, nullptr);
}

// The caller holds the mutex of the ProcessState.
Result<std::unique_ptr<ClientRuntime>> start_runtime(const std::filesystem::path& config_path) {
  // The new threads inherit the mask. The application's signals belong to its own threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const client::ScopeExit restore_mask([&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); });

  DCFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path));
  reserve_memory(config.file_system);
  DCFS_ASSIGN_OR_RETURN(auto runtime, ClientRuntime::create(config, Role::kClient));
  runtime->start_transfer_threads();
  // After OpenSSL has registered its own handler, so that this one runs first.
  static const int exit_handler_result = std::atexit(Connection::disconnect_all);
  DCFS_CHECK(exit_handler_result == 0);
  static std::once_flag protobuf_handler_installed;
  std::call_once(protobuf_handler_installed, install_protobuf_shutdown_handler);
  return runtime;
}

}  // namespace

Connection::Connection(Identity identity, std::unique_ptr<ClientRuntime> runtime)
    : process_generation_(get_process_state().generation),
      identity_(std::move(identity)),
      copy_budget_{runtime->get_config().file_system.memory_limit / 8},
      runtime_(std::move(runtime)) {}

Result<std::shared_ptr<Connection>> Connection::create(const std::filesystem::path& config_path) {
  const BlockingCall call;
  static std::once_flag fork_handlers_installed;
  std::call_once(fork_handlers_installed, install_fork_handlers);
  static std::once_flag new_handler_installed;
  std::call_once(new_handler_installed, install_new_handler);
  reserve_standard_descriptors();
  check_free_descriptor();
  DCFS_ASSIGN_OR_RETURN(Identity identity, Identity::read_from_process());
  ProcessState& state = get_process_state();
  std::unique_lock lock(state.mutex);
  if (state.is_exiting) return make_shutdown_error();
  DCFS_ASSIGN_OR_RETURN(auto runtime, start_runtime(config_path));
  auto* const registered = new Connection(std::move(identity), std::move(runtime));
  state.runtimes.insert(registered->runtime_.get());
  state.connections.insert(registered);
  lock.unlock();

  std::shared_ptr<Connection> connection(registered, destroy);
  const Status status = connection->run_call([&]() -> Task<Status> {
    DCFS_CO_RETURN_IF_ERROR(co_await connection->runtime_->start_file_system());
    if (connection->get_file_system().squashes_root()) connection->identity_.squash_root();
    co_return Status();
  });
  if (status.is_ok()) return connection;
  check_free_descriptor();
  return status;
}

void Connection::destroy(Connection* connection) {
  if (!connection->check_usable().is_ok()) return;
  // Without the mutex, because it takes seconds in an outage.
  const Status status = connection->run_call([&] { return connection->runtime_->stop_file_system(); });
  ProcessState& state = get_process_state();
  const std::lock_guard lock(state.mutex);
  if (state.is_exiting) return;
  if (!status.is_ok()) DCFS_LOG_WARNING("{}", status.get_message());
  state.runtimes.erase(connection->runtime_.get());
  state.connections.erase(connection);
  delete connection;
}

// Leaves the loops paused, because the libraries that they use are about to be torn down.
void Connection::disconnect_all() {
  const BlockingCall call;
  ProcessState& state = get_process_state();
  const std::lock_guard lock(state.mutex);
  if (state.is_exiting) return;
  state.exiting_thread = std::this_thread::get_id();
  state.is_exiting = true;
  // First, so that no write is acknowledged after the last commit has begun.
  for (Connection* connection : state.connections) {
    connection->runtime_->get_loop().run_function([&] { connection->cancel_calls(); });
  }
  for (ClientRuntime* runtime : state.runtimes) {
    const Status status = runtime->disconnect_file_system();
    if (!status.is_ok()) DCFS_LOG_ERROR("at exit: {}", status.get_message());
  }
  state.pause.emplace(state.runtimes);
}

void Connection::wait_for_disconnection() {
  ProcessState& state = get_process_state();
  // A signal handler can make a call on the exiting thread.
  if (state.exiting_thread != std::this_thread::get_id()) const std::lock_guard lock(state.mutex);
}

void Connection::cancel_calls() {
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  calls_.cancel();
  for (const auto& [owner, handler] : shutdown_handlers_) handler();
}

void Connection::post(std::function<void()> function) {
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return;
  runtime_->get_loop().post([this, function = std::move(function)] {
    if (!is_shut_down_) function();
  });
}

void Connection::add_shutdown_handler(const void* owner, std::function<void()> handler) {
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return handler();
  shutdown_handlers_.emplace(owner, std::move(handler));
}

void Connection::remove_shutdown_handler(const void* owner) {
  const std::lock_guard lock(mutex_);
  shutdown_handlers_.erase(owner);
}

void Connection::post_reliably(const std::function<void()>& function) {
  while (true) {
    try {
      return post(function);
    } catch (const std::bad_alloc&) {
      std::this_thread::sleep_for(timeouts::kRetryDelay);
    }
  }
}

bool Connection::try_complete_task(Task<> task, WritePayload* payload) {
  // The future also becomes ready if the promise is destroyed, with the posted function or with the cancelled task.
  using Promise = std::shared_ptr<CallEvent>;
  const auto run = [](Task<> inner, bool* is_complete, Promise finished, std::shared_ptr<void> copy_request) -> Task<> {
    co_await Task<>(std::move(inner));
    copy_request.reset();
    *is_complete = true;
    finished->notify_waiter();
  };
  bool is_complete = false;
  auto promise = std::make_shared<CallEvent>();
  const std::future<void> future = promise->get_future();
  post(
      [&, promise = std::move(promise), copy_request = payload != nullptr ? payload->begin_call() : nullptr]() mutable {
        calls_.spawn(run(std::move(task), &is_complete, promise, std::move(copy_request)));
      });
  if (payload != nullptr) {
    if (const std::function<void()> on_copied = payload->serve_copy()) post_reliably(on_copied);
  }
  future.wait();
  return is_complete;
}

Status Connection::check_usable() const {
  const ProcessState& state = get_process_state();
  if (process_generation_ != state.generation) {
    return {ErrorCode::kForked, "the client was created before fork(): call dcfs_connect in the child process"};
  }
  return state.is_exiting ? make_shutdown_error() : Status();
}

}  // namespace dcfs::library
