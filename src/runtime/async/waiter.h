#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>

#include "common/units.h"
#include "runtime/async/traffic_class.h"

namespace dcfs {

class Executor;

// Intrusive containers whose elements unlink themselves on destruction. That is what makes cancellation safe.
using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
using SetHook = boost::intrusive::set_base_hook<AutoUnlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
template <typename T>
using IntrusiveMultiset = boost::intrusive::multiset<T, boost::intrusive::constant_time_size<false>>;

// A suspended coroutine: the building block of timers and synchronization primitives. It lives in the coroutine's
// frame, and is linked into at most one list (a wait queue or the ready queue) and optionally into the timer set.
class Waiter : public ListHook, public SetHook {
 public:
  // Belongs to the current executor. When awaited, it suspends until wake() is called or `deadline` passes.
  explicit Waiter(TimePoint deadline = TimePoint::max());
  // The coroutine continues in `traffic_class` instead of its present class.
  Waiter(TimePoint deadline, TrafficClass traffic_class);
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Moves the waiter from its wait queue to the end of its traffic class's ready queue.
  void wake();

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  // Returns false if the deadline passed first.
  bool await_resume() const noexcept { return !has_expired_; }

  bool operator<(const Waiter& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Executor;

  Executor& executor_;
  std::coroutine_handle<> handle_;
  TimePoint deadline_;
  TrafficClass traffic_class_;
  bool has_expired_ = false;
};

}  // namespace dcfs
