#pragma once

#include <concepts>
#include <optional>
#include <vector>

#include "runtime/async/synchronization.h"

namespace dcfs {

// Owns concurrently running tasks and cancels them on destruction. Declare it as the last member or local variable, so
// that its tasks are destroyed before what they use. A task must not destroy or cancel the scope that runs it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope();

  // The task starts after the caller has suspended. Tasks of one traffic class start in the order of these calls.
  void spawn(Task<> task, TrafficClass traffic_class = Executor::get_current().get_traffic_class());
  // Keeps `function` alive while its coroutine runs, which makes lambda captures safe.
  template <std::invocable Function>
  void spawn(Function function, TrafficClass traffic_class = Executor::get_current().get_traffic_class()) {
    spawn(invoke_function(std::move(function)), traffic_class);
  }

  // Waits until no task is left.
  Task<> join();
  // Destroys every task. The scope remains usable.
  void cancel();
  size_t get_task_count() const { return task_count_; }

 private:
  // The outermost coroutine of a spawned task. It destroys itself when the task ends.
  struct Root {
    struct promise_type;
  };
  struct Entry : ListHook {
    std::coroutine_handle<> handle;
  };

  Root run_root(Task<> task, TrafficClass traffic_class);
  void destroy_entry(Entry& entry);

  template <typename Function>
  static Task<> invoke_function(Function function) {
    co_await function();
  }

  IntrusiveList<Entry> entries_;
  size_t task_count_ = 0;
  Condition became_empty_;
};

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> when_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> outcomes(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn([&, index]() -> Task<> { outcomes[index].emplace(co_await tasks[index]); });
  }
  co_await scope.join();
  std::vector<T> results;
  results.reserve(outcomes.size());
  for (auto& outcome : outcomes) results.push_back(std::move(*outcome));
  co_return results;
}

// Returns the result of `task`, or cancels it at `deadline` and returns nothing.
template <typename T>
Task<std::optional<T>> run_with_deadline(Task<T> task, TimePoint deadline) {
  std::optional<T> result;
  Condition finished;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    Task<T> owned_task = std::move(task);
    result.emplace(co_await owned_task);
    finished.notify_all();
  });
  co_await finished.wait_until(deadline);
  co_return std::move(result);
}

namespace detail {

// Awaits the Task that `function` returns and stores its result.
template <typename Function>
class TaskRunner {
 public:
  using Value = decltype(std::declval<Function&>()().await_resume());

  explicit TaskRunner(Function function) : function_(std::move(function)) {}

  Task<> run() {
    if constexpr (std::is_void_v<Value>) {
      co_await function_();
    } else {
      result_.emplace(co_await function_());
    }
  }
  Value take_result() {
    if constexpr (!std::is_void_v<Value>) return std::move(*result_);
  }

 private:
  Function function_;
  std::optional<std::conditional_t<std::is_void_v<Value>, bool, Value>> result_;
};

}  // namespace detail

}  // namespace dcfs
