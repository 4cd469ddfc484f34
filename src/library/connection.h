#pragma once

#include "client/client_runtime.h"
#include "library/path_operations.h"

namespace dcfs::library {

// A client in an application's process. It keeps the client's thread away from signals, fork() and exit(). Thread-safe.
class Connection {
 public:
  static Result<std::shared_ptr<Connection>> create(const std::filesystem::path& config_path);

  // Fails in a forked child and after exit(), where the event loop does not run. Nothing else may be called then, and
  // no object that belongs to the loop may be destroyed. The last reference to the connection leaks it.
  Status check_usable() const;

  const Identity& get_identity() const { return identity_; }
  EventLoop& get_loop() { return runtime_->get_loop(); }
  FileSystem& get_file_system() { return runtime_->get_file_system(); }
  PathOperations get_path_operations() { return {get_file_system(), identity_}; }

  // Runs the Task that `function` returns for the FileSystem, and blocks until it has a result.
  template <typename Function>
  auto run_task(Function function) {
    return get_loop().run_task([&] { return function(get_file_system()); });
  }

  // The same for a function of PathOperations. It is repeated if the path changes while it is being resolved.
  template <typename Function>
  auto run_path_task(Function function) {
    PathOperations operations = get_path_operations();
    for (int attempt = 1;; ++attempt) {
      auto result = get_loop().run_task([&] { return function(operations); });
      if (result.get_code() == ErrorCode::kPreconditionFailed) continue;  // Another client's change has succeeded.
      if (result.get_code() != ErrorCode::kStaleInode || attempt >= kMaxPathAttemptCount) return result;
    }
  }

 private:
  static constexpr int kMaxPathAttemptCount = 64;

  Connection(Identity identity, std::unique_ptr<ClientRuntime> runtime);
  static void destroy(Connection* connection);

  const uint64_t process_generation_;
  const Identity identity_;
  const std::unique_ptr<ClientRuntime> runtime_;
};

}  // namespace dcfs::library
