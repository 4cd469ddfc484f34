#pragma once

#include <map>
#include <mutex>

#include "client/client_runtime.h"
#include "client/path/path_operations.h"
#include "library/write_payload.h"

namespace dcfs::library {

inline Status make_shutdown_error() { return {ErrorCode::kShutDown, "the process is exiting"}; }

// A client in an application's process. It keeps the client's thread away from signals, fork() and exit(). Thread-safe.
class Connection {
 public:
  static Result<std::shared_ptr<Connection>> create(const std::filesystem::path& config_path);
  // Ends the calls in progress with kShutDown, commits the writes of all connections, and stops their loops.
  static void disconnect_all();
  // Waits for a disconnect_all() in progress. A thread that gets kShutDown before that may end the process.
  static void wait_for_disconnection();

  // Fails in a forked child and after exit(), where the event loop does not run. Nothing else may be called then, and
  // no object that belongs to the loop may be destroyed. The last reference to the connection leaks it.
  Status check_usable() const;

  const Identity& get_identity() const { return identity_; }
  CopyBudget& get_copy_budget() { return copy_budget_; }
  ClusterClient& get_cluster() { return runtime_->get_cluster(); }
  FileSystem& get_file_system() { return runtime_->get_file_system(); }
  PathOperations get_path_operations() { return {get_file_system(), identity_}; }

  // Runs `function` on the loop, unless disconnect_all() comes first.
  void post(std::function<void()> function);
  // Like post(), but waits for memory instead of throwing.
  void post_reliably(const std::function<void()>& function);
  // disconnect_all() runs `handler` on the loop, to cancel the tasks of `owner`. It runs at once if that has happened.
  void add_shutdown_handler(const void* owner, std::function<void()> handler);
  // Waits if the handler is about to run.
  void remove_shutdown_handler(const void* owner);

  // Runs the Task that `function` returns for the FileSystem, and blocks until it has a result.
  // Meanwhile it serves the copy of `payload`, if that is not null.
  template <typename Function>
  auto run_task(Function function, WritePayload* payload = nullptr) {
    return run_call([&] { return function(get_file_system()); }, payload);
  }

  // Runs a function of PathOperations on the event loop. It is repeated if the path changes while it is being resolved.
  template <typename Function>
  auto run_path_task(Function function, WritePayload* payload = nullptr) {
    PathOperations operations = get_path_operations();
    for (int attempt = 1;; ++attempt) {
      auto result = run_call([&] { return function(operations); }, payload);
      if (result.get_code() == ErrorCode::kPreconditionFailed) continue;  // Another client's change has succeeded.
      if (result.get_code() != ErrorCode::kStaleInode || attempt >= kMaxPathAttemptCount) return result;
    }
  }

 private:
  static constexpr int kMaxPathAttemptCount = 64;

  Connection(Identity identity, std::unique_ptr<ClientRuntime> runtime);
  static void destroy(Connection* connection);

  template <typename Function>
  auto run_call(Function function, WritePayload* payload = nullptr) -> decltype(function().await_resume()) {
    detail::TaskRunner<Function> runner(std::move(function));
    if (!try_complete_task(runner.run(), payload)) return make_shutdown_error();
    return runner.take_result();
  }
  // Returns false if disconnect_all() has cancelled `task`.
  bool try_complete_task(Task<> task, WritePayload* payload);
  void cancel_calls();

  const uint64_t process_generation_;
  Identity identity_;
  CopyBudget copy_budget_;
  std::mutex mutex_;           // Guards the next two.
  bool is_shut_down_ = false;  // Only the loop sets it.
  std::map<const void*, std::function<void()>> shutdown_handlers_;
  TaskScope calls_;  // Belongs to the loop, which must end first.
  const std::unique_ptr<ClientRuntime> runtime_;
};

}  // namespace dcfs::library
