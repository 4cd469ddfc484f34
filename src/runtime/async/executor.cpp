#include "runtime/async/executor.h"

#include <algorithm>

#include "runtime/async/synchronization.h"

namespace dcfs {
namespace {

// The limits on what one resumption is charged. A simulated clock stands still, and a real one also counts a pause of
// the process.
constexpr Duration kMinResumptionCost = 250ns;
constexpr Duration kMaxResumptionCost = 10ms;

constexpr ClassArbiter::ClassSet kUnlimitedClasses((1U << static_cast<size_t>(BackgroundLimiter::kFirstLimitedClass)) -
                                                   1);

thread_local Executor* current_executor = nullptr;

}  // namespace

Waiter::Waiter(TimePoint deadline) : Waiter(deadline, Executor::get_current().get_traffic_class()) {}

Waiter::Waiter(TimePoint deadline, TrafficClass traffic_class)
    : executor_(Executor::get_current()), deadline_(deadline), traffic_class_(traffic_class) {}

void Waiter::wake() {
  ListHook::unlink();
  SetHook::unlink();
  IntrusiveList<Waiter>& queue = executor_.ready_queues_[static_cast<size_t>(traffic_class_)];
  const bool was_empty = queue.empty();
  queue.push_back(*this);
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
  TimePoint now = get_time();
  if (turn_due_time_ < now) {
    limiter_.record_delay(now - turn_due_time_, now);
    wakeup_delay_ += now - turn_due_time_;
  }
  if (repair_ready_time_ < now) repair_clock_.record_core_time(now - repair_ready_time_);
  turn_deadline_ = now + kMaxTurnDuration;
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    timers_.begin()->has_expired_ = true;
    timers_.begin()->wake();
  }
  ClassArbiter::ClassSet ready_classes = get_runnable_classes(now);
  for (Duration total_cost{}; ready_classes.any() && total_cost < kMaxTurnDuration;
       ready_classes = get_runnable_classes(now)) {
    const bool was_repair_ready = has_ready_repair();
    const size_t class_index = arbiter_.select_class(ready_classes);
    const std::coroutine_handle<> handle = ready_queues_[class_index].front().handle_;
    ready_queues_[class_index].pop_front();
    traffic_class_ = static_cast<TrafficClass>(class_index);
    handle.resume();
    const TimePoint start_time = std::exchange(now, get_time());
    const Duration cost = std::clamp(now - start_time, kMinResumptionCost, kMaxResumptionCost);
    arbiter_.charge_class(class_index, to_seconds(cost), ready_classes, /*cost_per_second=*/1);
    limiter_.record_resumption(static_cast<TrafficClass>(class_index), cost, now);
    if (was_repair_ready) repair_clock_.record_core_time(now - start_time);
    total_cost += cost;
  }
  traffic_class_ = TrafficClass::kControl;
  limiter_.record_delay(now - turn_deadline_, now);
  turn_due_time_ = std::max(now, get_next_turn_time());
  repair_ready_time_ = has_ready_repair() ? now : TimePoint::max();
}

bool Executor::has_ready_repair() const {
  return repair_clock_.has_open_stage() && (!ready_queues_[static_cast<size_t>(TrafficClass::kUrgentRebuild)].empty() ||
                                            !ready_queues_[static_cast<size_t>(TrafficClass::kGentleRebuild)].empty());
}

ClassArbiter::ClassSet Executor::get_runnable_classes(TimePoint now) const {
  return now < limiter_.get_resume_time() ? get_ready_classes() & kUnlimitedClasses : get_ready_classes();
}

ClassArbiter::ClassSet Executor::get_ready_classes() const {
  ClassArbiter::ClassSet classes;
  for (size_t index = 0; index < kTrafficClassCount; ++index) classes[index] = !ready_queues_[index].empty();
  return classes;
}

TimePoint Executor::get_next_turn_time() const {
  const ClassArbiter::ClassSet classes = get_ready_classes();
  if ((classes & kUnlimitedClasses).any()) return TimePoint::min();
  const TimePoint timer_deadline = timers_.empty() ? TimePoint::max() : timers_.begin()->deadline_;
  return classes.any() ? std::min(timer_deadline, limiter_.get_resume_time()) : timer_deadline;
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

Task<> yield_now() { return sleep_until(TimePoint::min()); }

Task<> yield_if_due() {
  if (Executor::get_current().is_yield_due()) co_await yield_now();
}

Task<> run_blocking(std::function<void()> work) {
  const Future<bool> completion;
  Executor::get_current().submit_blocking(std::move(work), [completion] { completion.set(true); });
  co_await completion.wait();
}

}  // namespace dcfs
