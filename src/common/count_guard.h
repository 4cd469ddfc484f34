#pragma once

#include <utility>

namespace dcfs {

// Adds 1 to a counter, which may be atomic, for its own lifetime. Movable.
template <typename Counter>
class CountGuard {
 public:
  explicit CountGuard(Counter& counter) : counter_(&counter) { ++counter; }
  CountGuard(CountGuard&& other) noexcept : counter_(std::exchange(other.counter_, nullptr)) {}
  ~CountGuard() {
    if (counter_ != nullptr) --*counter_;
  }

 private:
  Counter* counter_;
};

}  // namespace dcfs
