#pragma once

#include <cstdint>
#include <mutex>

#include "runtime/async/synchronization.h"

namespace dcfs {

// A first-in, first-out counting semaphore for the coroutines of several executors. Thread-safe. It must outlive its
// permits and waiters.
class SharedSemaphore {
 public:
  // Owns units of the semaphore and returns them on destruction.
  class Permit {
   public:
    Permit(Permit&& other) noexcept : semaphore_(other.semaphore_), units_(std::exchange(other.units_, 0)) {}
    ~Permit();

   private:
    friend class SharedSemaphore;
    Permit(SharedSemaphore& semaphore, uint64_t units) : semaphore_(semaphore), units_(units) {}

    SharedSemaphore& semaphore_;
    uint64_t units_;
  };

  explicit SharedSemaphore(uint64_t capacity) : capacity_(capacity), free_units_(capacity) {}

  // `units` is at most the capacity. Safe to cancel.
  Task<Permit> acquire(uint64_t units);

 private:
  // Linked into `requests_` until it is granted. On destruction it returns the units that no permit has taken over.
  struct Request : ListHook {
    Request(SharedSemaphore& owner, uint64_t requested_units);
    ~Request();

    SharedSemaphore& semaphore;
    uint64_t units;
    Executor& executor = Executor::get_current();
    Future<bool> grant;
  };

  bool try_take_units(uint64_t units);
  // Requires the lock.
  void grant_requests();

  const uint64_t capacity_;
  std::mutex mutex_;
  uint64_t free_units_;
  IntrusiveList<Request> requests_;
};

}  // namespace dcfs
