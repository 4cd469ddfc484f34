#pragma once

#include <optional>

#include "fuse/coherence/calls/call_continuation.h"
#include "runtime/async/executor.h"

namespace dcfs::fuse {

// Decides, from the state of its thread, when a call that has had a reply will evidently send no further request.
class CallEndDetector {
 public:
  // `length` is that of the request that has just had its reply.
  CallEndDetector(const CallContinuation& call, uint64_t length) : call_(call), length_(length) {}
  // For a thread that will change the kernel's caches when it next runs. No timeout ends the wait while it is runnable.
  static CallEndDetector create_for_reply(pid_t thread, ThreadStatus (*get_status)(uint64_t) = get_thread_status);

  // Sleeps until the next check is due.
  Task<> wait_for_check() const { return sleep_for(get_check_delay()); }
  Duration get_check_delay() const;
  // `are_requests_delayed` tells that the mount itself may be delaying the last reply or the next request.
  // `is_blocked_outside_call` tells that an uninterruptible sleep of the thread will be followed by no further request.
  bool check_call_ended(bool are_requests_delayed, bool is_blocked_outside_call = false);
  // True if a timeout may have ended the wait, so that the thread can still be in its call.
  bool has_timed_out() const;
  // True if the thread was blocked or starved at the last check, whatever the timeouts.
  bool is_thread_stalled() const { return is_thread_stalled_; }

 private:
  const CallContinuation call_;
  const uint64_t length_;
  const TimePoint reply_time_ = get_time();
  bool waits_for_starved_thread_ = false;
  bool is_thread_stalled_ = false;
  std::optional<Duration> initial_cpu_time_;  // Of the thread, when it was first seen runnable.
  std::optional<bool> was_in_call_;           // At the last check.
};

}  // namespace dcfs::fuse
