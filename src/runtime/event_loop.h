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
  auto run_task(Function function) -> decltype(function().await_resume()) {
    detail::TaskRunner<Function> runner(std::move(function));
    run_to_completion(runner.run());
    return runner.take_result();
  }

  TimePoint get_time() const override;
  int64_t get_wall_time() const override;
  std::mt19937_64& get_random() override;
  void post(std::function<void()> function) override;
  void submit_blocking(std::function<void()> work, std::function<void()> on_completion) override;

 private:
  friend class DescriptorWatcher;
  struct State;

  void run_thread(const std::string& thread_name);
  void run_to_completion(Task<> task);
  void request_turn() override;
  void run_turns();

  std::unique_ptr<State> state_;
};

// Level-triggered readiness notification for a file descriptor, which it does not own and which must outlive it.
// Requires an EventLoop as current executor.
class DescriptorWatcher {
 public:
  explicit DescriptorWatcher(int descriptor);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  // Both may return spuriously.
  Task<> wait_readable();
  Task<> wait_writable();

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace dcfs
