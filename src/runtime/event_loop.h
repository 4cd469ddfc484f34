#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>

#include "runtime/task_scope.h"

namespace dcfs {

// The production executor: one thread on the system clock. The thread starts in the constructor and is joined in the
// destructor. Objects that belong to the loop must be destroyed on it before then.
class EventLoop : public Executor {
 public:
  explicit EventLoop(std::string thread_name);
  ~EventLoop() override;

  // Runs `function` on the loop and blocks until it returns. Call it from another thread.
  void run_function(const std::function<void()>& function);
  // Runs the Task that `function` returns on the loop, and blocks until it has a result. Call it from another thread.
  template <typename Function>
  auto run_task(Function function) -> decltype(function().await_resume());
};

// Readiness notification for a file descriptor, which it does not own. Requires an EventLoop as current executor.
class DescriptorWatcher {
 public:
  explicit DescriptorWatcher(int descriptor);
  ~DescriptorWatcher();

  // Call it after a non-blocking read has returned EAGAIN. May return spuriously.
  Task<> wait_readable();
};

}  // namespace dcfs
