#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "runtime/async/executor.h"

// Synchronization between the coroutines of one executor. Nothing here is thread-safe. A notified coroutine resumes
// after the notifying one has suspended, never inside the notifying call. Every wait is safe to cancel.
namespace dcfs {

// A condition variable. Callers test their predicate in a loop. Destroying it leaves its waiters suspended until their
// deadlines.
class Condition {
 public:
  Task<> wait();
  // Returns false if `deadline` passed first.
  Task<bool> wait_until(TimePoint deadline);
  void notify_all();

 private:
  IntrusiveList<Waiter> waiters_;
};

// A first-in, first-out counting semaphore.
class Semaphore {
 public:
  // Owns units of a semaphore and returns them on destruction. Movable. Must not outlive the semaphore.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept;
    Permit& operator=(Permit&& other) noexcept;
    ~Permit();

   private:
    friend class Semaphore;
    Permit(Semaphore& semaphore, uint64_t units);
    void release();

    Semaphore* semaphore_ = nullptr;
    uint64_t units_ = 0;
  };

  explicit Semaphore(uint64_t capacity) : capacity_(capacity) {}
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;

  // A request above the capacity is granted once nothing else is held.
  Task<Permit> acquire(uint64_t units = 1);
  std::optional<Permit> try_acquire(uint64_t units = 1);
  void set_capacity(uint64_t capacity);
  uint64_t get_used_units() const { return used_units_; }
  size_t get_waiter_count() const { return waiter_count_; }

 private:
  struct Request : ListHook {
    Request(Semaphore& owner, uint64_t requested_units);
    ~Request();

    Semaphore& semaphore;
    uint64_t units;
    Permit permit;
    Waiter waiter;
  };

  bool can_grant(uint64_t units) const;
  void grant_requests();

  uint64_t capacity_;
  uint64_t used_units_ = 0;
  size_t waiter_count_ = 0;
  IntrusiveList<Request> requests_;
};

// A value that is set once and awaited by any number of coroutines. Copies share the state.
template <typename T>
class Future {
 public:
  // Calls after the first are ignored.
  void set(T value) const {
    if (is_ready()) return;
    state_->value.emplace(std::move(value));
    state_->condition.notify_all();
  }
  bool is_ready() const { return state_->value.has_value(); }
  Task<T> wait() const { return wait_for_value(state_); }

 private:
  struct State {
    std::optional<T> value;
    Condition condition;
  };

  static Task<T> wait_for_value(std::shared_ptr<State> state) {
    while (!state->value) co_await state->condition.wait();
    co_return *state->value;
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace dcfs
