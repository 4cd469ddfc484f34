#include "runtime/async/task_scope.h"

namespace dcfs {

struct TaskScope::Root::promise_type : Entry {
  struct FinalAwaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<promise_type> root) noexcept {
      root.promise().scope.destroy_entry(root.promise());
    }
  };

  promise_type(TaskScope& owner, Task<>& /*task*/, TrafficClass /*traffic_class*/) : scope(owner) {}

  Root get_return_object() {
    handle = std::coroutine_handle<promise_type>::from_promise(*this);
    scope.entries_.push_back(*this);
    ++scope.task_count_;
    return {};
  }
  std::suspend_never initial_suspend() noexcept { return {}; }
  FinalAwaiter final_suspend() noexcept { return {}; }
  void return_void() {}
  [[noreturn]] void unhandled_exception() { std::terminate(); }

  TaskScope& scope;
};

TaskScope::~TaskScope() { cancel(); }

void TaskScope::spawn(Task<> task, TrafficClass traffic_class) { run_root(std::move(task), traffic_class); }

Task<> TaskScope::join() {
  while (task_count_ > 0) co_await became_empty_.wait();
}

void TaskScope::cancel() {
  while (!entries_.empty()) destroy_entry(entries_.back());
}

TaskScope::Root TaskScope::run_root(Task<> task, TrafficClass traffic_class) {
  Waiter start(TimePoint::max(), traffic_class);
  start.wake();
  co_await start;
  co_await task;
}

// The frame is destroyed last, because it may hold the last reference to the owner of this scope.
void TaskScope::destroy_entry(Entry& entry) {
  entry.unlink();
  if (--task_count_ == 0) became_empty_.notify_all();
  const std::coroutine_handle<> handle = entry.handle;
  handle.destroy();
}

}  // namespace dcfs
