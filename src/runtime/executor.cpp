#include "runtime/executor.h"

#include "runtime/synchronization.h"

namespace dcfs {
namespace {

thread_local Executor* current_executor = nullptr;

}  // namespace

Waiter::Waiter(TimePoint deadline) : executor_(Executor::get_current()), deadline_(deadline) {}

void Waiter::wake() {
  ListHook::unlink();
  SetHook::unlink();
  const bool was_empty = executor_.ready_queue_.empty();
  executor_.ready_queue_.push_back(*this);
  if (was_empty) executor_.request_turn();
}

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  if (deadline_ == TimePoint::max()) return;
  const auto position = executor_.timers_.insert(*this);
  if (position == executor_.timers_.begin()) executor_.request_turn();
}

Executor& Executor::get_current() {
  if (current_executor == nullptr) fail_check("no current executor: use run_function or run_task");
  return *current_executor;
}

Executor::Activation::Activation(Executor& executor) : previous_(std::exchange(current_executor, &executor)) {}

Executor::Activation::~Activation() { current_executor = previous_; }

void Executor::run_turn() {
  const TimePoint now = get_time();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    timers_.begin()->has_expired_ = true;
    timers_.begin()->wake();
  }
  // Coroutines that become ready from here on wait for the next turn, so that they cannot starve I/O and timers.
  IntrusiveList<Waiter> batch;
  batch.swap(ready_queue_);
  while (!batch.empty()) {
    const std::coroutine_handle<> handle = batch.front().handle_;
    batch.pop_front();
    handle.resume();
  }
}

TimePoint Executor::get_next_turn_time() const {
  if (!ready_queue_.empty()) return TimePoint::min();
  return timers_.empty() ? TimePoint::max() : timers_.begin()->deadline_;
}

TimePoint get_deadline(Duration duration) {
  const TimePoint now = get_time();
  return duration >= TimePoint::max() - now ? TimePoint::max() : now + duration;
}

Task<> sleep_until(TimePoint deadline) {
  Waiter waiter(deadline);
  co_await waiter;
}

Task<> sleep_for(Duration duration) {
  Waiter waiter(get_deadline(duration));
  co_await waiter;
}

Task<> yield_now() {
  Waiter waiter;
  waiter.wake();
  co_await waiter;
}

Task<> run_blocking(std::function<void()> work) {
  const Future<bool> completion;
  Executor::get_current().submit_blocking(std::move(work), [completion] { completion.set(true); });
  co_await completion.wait();
}

}  // namespace dcfs
