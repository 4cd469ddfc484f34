#pragma once

#include <future>
#include <utility>

namespace dcfs::library {

// Like std::promise<void>, but its destruction makes the future ready without an error. A broken promise allocates its
// exception in the destructor, which terminates the process if the heap is exhausted.
class CallEvent {
 public:
  CallEvent() = default;
  CallEvent(const CallEvent&) = delete;
  CallEvent& operator=(const CallEvent&) = delete;
  ~CallEvent() { notify_waiter(); }

  std::future<void> get_future() { return promise_.get_future(); }
  void notify_waiter() {
    if (!std::exchange(is_notified_, true)) promise_.set_value();
  }

 private:
  std::promise<void> promise_;
  bool is_notified_ = false;
};

}  // namespace dcfs::library
