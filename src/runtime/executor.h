#pragma once

#include <cstdint>
#include <functional>
#include <random>

#include "common/units.h"
#include "runtime/task.h"
#include "runtime/waiter.h"

namespace dcfs {

// A single-threaded scheduler of coroutines, with its clock and its random number generator. Every service object
// belongs to one executor, is created and destroyed on it, and needs no locks. Services take time and randomness only
// from here, so that a simulation is a function of its seed.
class Executor {
 public:
  virtual ~Executor() = default;

  // Returns the executor that is running the calling code.
  static Executor& get_current();

  // Monotonic. Advances while the process is stopped.
  virtual TimePoint get_time() const = 0;
  // Nanoseconds since the Unix epoch. May step: use it only for timestamps that are shown to users.
  virtual int64_t get_wall_time() const = 0;
  virtual std::mt19937_64& get_random() = 0;
  // Runs `function` on this executor. Thread-safe.
  virtual void post(std::function<void()> function) = 0;
  // Runs `work` on a worker thread and then `on_completion` on this executor. Prefer run_blocking.
  virtual void submit_blocking(std::function<void()> work, std::function<void()> on_completion) = 0;

 protected:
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

  // Expires the timers that are due and resumes the coroutines that are then ready, in FIFO order.
  void run_turn();
  // Returns when run_turn is next needed: TimePoint::min() if a coroutine is ready, max() if there is no timer.
  TimePoint get_next_turn_time() const;
  // Called when get_next_turn_time() may have decreased.
  virtual void request_turn() = 0;

 private:
  friend class Waiter;

  IntrusiveList<Waiter> ready_queue_;
  IntrusiveMultiset<Waiter> timers_;
};

inline TimePoint get_time() { return Executor::get_current().get_time(); }
inline std::mt19937_64& get_random() { return Executor::get_current().get_random(); }

// Returns the time `duration` from now. Saturates at TimePoint::max(), which means no deadline.
TimePoint get_deadline(Duration duration);

Task<> sleep_until(TimePoint deadline);
Task<> sleep_for(Duration duration);
// Lets the other runnable coroutines run, and the executor poll for I/O.
Task<> yield_now();
// Runs `work` on a worker thread. It still runs to its end if the task is cancelled, so it must own what it uses.
Task<> run_blocking(std::function<void()> work);

}  // namespace dcfs
