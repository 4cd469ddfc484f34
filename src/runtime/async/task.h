#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

namespace dcfs {

namespace detail {

template <typename T>
struct TaskResult {
  void return_value(T value) { result.emplace(std::move(value)); }
  T take_result() { return std::move(*result); }
  std::optional<T> result;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_result() {}
};

}  // namespace detail

// A lazily started coroutine that is awaited at most once, on the executor that created it.
//
// Cancellation is destruction: destroying a suspended Task destroys its frame, which in turn destroys the task or
// timer that it awaits. A coroutine can therefore end at any co_await, and restores its invariants in destructors.
// Reference parameters and lambda captures must outlive the task: pass by value unless the caller awaits at once.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    [[noreturn]] void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace dcfs
