#pragma once

#include <optional>

#include "runtime/async/task_scope.h"

namespace dcfs {

// Returns the result of `task`. After each `interval` it awaits `check()`, and if that fails first, it cancels `task`
// and returns that failure.
template <typename T>
Task<Result<T>> run_with_watchdog(Task<Result<T>> task, Duration interval, std::function<Task<Status>()> check) {
  std::optional<Result<T>> result;
  Condition finished;
  const auto finish = [&](Result<T> outcome) {
    if (!result) result.emplace(std::move(outcome));
    finished.notify_all();
  };
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    Task<Result<T>> owned_task = std::move(task);
    finish(co_await owned_task);
  });
  scope.spawn([&]() -> Task<> {
    Status status;
    while (status.is_ok()) {
      co_await sleep_for(interval);
      status = co_await check();
    }
    finish(std::move(status));
  });
  while (!result) co_await finished.wait();
  co_return *std::move(result);
}

}  // namespace dcfs
