#pragma once

#include <cstdint>
#include <functional>
#include <random>

#include "common/units.h"
#include "runtime/task.h"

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
};

inline TimePoint get_time() { return Executor::get_current().get_time(); }
inline std::mt19937_64& get_random() { return Executor::get_current().get_random(); }

Task<> sleep_until(TimePoint deadline);
Task<> sleep_for(Duration duration);
// Lets the other runnable coroutines run, and the executor poll for I/O.
Task<> yield_now();
// Runs `work` on a worker thread. It still runs to its end if the task is cancelled, so it must own what it uses.
Task<> run_blocking(std::function<void()> work);

}  // namespace dcfs
