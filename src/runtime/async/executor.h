#pragma once

#include <cstdint>
#include <functional>
#include <random>

#include "common/units.h"
#include "runtime/async/background_limiter.h"
#include "runtime/async/class_arbiter.h"
#include "runtime/async/repair_clock.h"
#include "runtime/async/task.h"
#include "runtime/async/waiter.h"

namespace dcfs {

// A single-threaded scheduler of coroutines, with its clock and its random number generator. Every service object
// belongs to one executor, is created and destroyed on it, and needs no locks. Services take time and randomness only
// from here, so that a simulation is a function of its seed.
//
// Every task has a traffic class, and the classes share the thread's time by the rules of ClassArbiter. The ready
// coroutines of one class resume in FIFO order.
class Executor {
 public:
  virtual ~Executor() = default;

  // Returns the executor that is running the calling code.
  static Executor& get_current();

  // Of the running task. kControl outside any task.
  TrafficClass get_traffic_class() const { return traffic_class_; }
  // True once the thread should poll for I/O and let other tasks run.
  bool is_yield_due() const { return get_time() >= turn_deadline_; }
  // See BackgroundLimiter.
  void record_read_stage(Duration duration) { limiter_.record_read_stage(duration); }
  // The total time by which turns have started late, because the thread was not scheduled. Its own work adds nothing.
  Duration get_wakeup_delay() const { return wakeup_delay_; }
  RepairClock& get_repair_clock() { return repair_clock_; }

  // Monotonic. Advances while the process is stopped.
  virtual TimePoint get_time() const = 0;
  // Nanoseconds since the Unix epoch. May step: use it only for timestamps that are shown to users.
  virtual int64_t get_wall_time() const = 0;
  // The processor time that this executor's thread has used. Call it on that thread.
  virtual Duration get_cpu_time() const = 0;
  virtual std::mt19937_64& get_random() = 0;
  // Runs `function` on this executor. Thread-safe.
  virtual void post(std::function<void()> function) = 0;
  // Runs `function` on this executor and blocks until it returns. Call it from another thread.
  virtual void run_function(const std::function<void()>& function) = 0;
  // Runs `work` on a worker thread and then `on_completion` on this executor. Prefer run_blocking.
  virtual void submit_blocking(std::function<void()> work, std::function<void()> on_completion) = 0;

 protected:
  static constexpr Duration kMaxTurnDuration = 100us;

  // Makes an executor the current one of this thread for its lifetime.
  class Activation {
   public:
    explicit Activation(Executor& executor);
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation();

   private:
    Executor* previous_;
  };

  // Expires the timers that are due and resumes coroutines, until none is ready or kMaxTurnDuration has passed.
  void run_turn();
  // Returns when run_turn is next needed: a past time if a coroutine can run, and max() if nothing is pending.
  TimePoint get_next_turn_time() const;
  // Called when get_next_turn_time() may have decreased.
  virtual void request_turn() = 0;

 private:
  friend class Waiter;

  ClassArbiter::ClassSet get_ready_classes() const;
  // Returns the ready classes that the limiter does not hold back.
  ClassArbiter::ClassSet get_runnable_classes(TimePoint now) const;
  // True if this thread has a repair, and a coroutine of a rebuild class is ready.
  bool has_ready_repair() const;

  std::array<IntrusiveList<Waiter>, kTrafficClassCount> ready_queues_;
  ClassArbiter arbiter_;
  BackgroundLimiter limiter_;
  TrafficClass traffic_class_ = TrafficClass::kControl;
  TimePoint turn_deadline_;
  TimePoint turn_due_time_ = TimePoint::max();  // When the next turn starts if nothing delays the thread.
  Duration wakeup_delay_{};
  RepairClock repair_clock_;
  TimePoint repair_ready_time_ = TimePoint::max();  // The end of the last turn, if it left a repair ready.
  IntrusiveMultiset<Waiter> timers_;
};

inline TimePoint get_time() { return Executor::get_current().get_time(); }
inline std::mt19937_64& get_random() { return Executor::get_current().get_random(); }

// Returns the time `duration` from now. Saturates at TimePoint::max(), which means no deadline.
TimePoint get_deadline(Duration duration);

Task<> sleep_until(TimePoint deadline);
Task<> sleep_for(Duration duration);
// Suspends until the next turn, which lets other coroutines run and the executor poll for I/O.
Task<> yield_now();
// Yields only if the turn's time is over. Call it between the steps of work that may never have to wait.
Task<> yield_if_due();
// Runs `work` on a worker thread. It still runs to its end if the task is cancelled, so it must own what it uses.
Task<> run_blocking(std::function<void()> work);

}  // namespace dcfs
