#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>

#include "runtime/async/task_scope.h"

namespace dcfs {

// The production executor: one thread on the system clock. The thread starts in the constructor and is joined in the
// destructor. Objects that belong to the loop must be destroyed on it before then.
class EventLoop : public Executor {
 public:
  // Throws std::system_error at the limit of descriptors or threads.
  explicit EventLoop(std::string thread_name);
  ~EventLoop() override;

  // Runs the Task that `function` returns on the loop, and blocks until it has a result. Call it from another thread.
  template <typename Function>
  auto run_task(Function function) -> decltype(function().await_resume()) {
    detail::TaskRunner<Function> runner(std::move(function));
    run_to_completion(runner.run());
    return runner.take_result();
  }

  TimePoint get_time() const override;
  int64_t get_wall_time() const override;
  Duration get_cpu_time() const override;
  std::mt19937_64& get_random() override;
  void post(std::function<void()> function) override;
  void run_function(const std::function<void()>& function) override;
  void submit_blocking(std::function<void()> work, std::function<void()> on_completion) override;
  // For a child that was forked while the loop was between two turns. The child must neither use nor destroy the loop.
  void close_inherited_descriptors();

 private:
  friend class DescriptorWatcher;
  struct State;

  void run_thread(const std::string& thread_name);
  void run_to_completion(Task<> task);
  // The thread reads get_next_turn_time() before every wait.
  void request_turn() override {}
  // Handles the pending events. If there are none, waits for one until `deadline`.
  void handle_events(TimePoint deadline);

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

  // All may return spuriously.
  Task<> wait_readable();
  Task<> wait_writable();
  // Like wait_readable(), but without a system call. Since its last wait, the caller must have consumed all input.
  Task<> wait_for_new_input();

 private:
  friend class EventLoop;

  // Makes the kernel report the descriptor's present readiness, and each later change.
  void register_events(int operation);
  void handle_events(uint32_t events);

  EventLoop::State* loop_state_;
  const int descriptor_;
  bool has_new_input_ = false;
  bool has_input_ended_ = false;
  bool has_waiting_writer_ = false;
  Condition readable_;
  Condition writable_;
};

}  // namespace dcfs
