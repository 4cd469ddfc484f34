#include "fuse/coherence/calls/call_end_detector.h"

#include <algorithm>
#include <utility>

#include "common/timeouts.h"

namespace dcfs::fuse {
namespace {

// The first check comes after a time in proportion to the length of the request. A long request is probably split,
// while a short one is split only if it came from hundreds of small vectors, and its range lock delays everybody else.
constexpr Duration kMaxFirstCheckDelay = 200ms;
constexpr uint64_t kLongRequestLength = 512 * kKiB;
constexpr Duration kCheckInterval = 5ms;
// Between two requests, the kernel only pins the next pages. A thread that computes for longer has left the call.
constexpr Duration kMaxComputingGap = 20ms;
// An uninterruptible sleep is a page fault of the call, or a wait of the next call, possibly for this one's range lock.
// After a request of the maximum length, it is taken for the former.
constexpr Duration kMaxUninterruptibleGap = 2s;
// Below the timeout of the operations that wait for a range lock.
constexpr Duration kMaxGap = timeouts::kNoProgressTimeout * 4 / 5;

}  // namespace

CallEndDetector CallEndDetector::create_for_reply(pid_t thread, ThreadStatus (*get_status)(uint64_t)) {
  CallEndDetector detector({.thread_id = static_cast<uint64_t>(thread), .get_thread_status = get_status}, 0);
  detector.waits_for_starved_thread_ = true;
  return detector;
}

Duration CallEndDetector::get_check_delay() const {
  const Duration first_delay = kMaxFirstCheckDelay * std::min(length_, kLongRequestLength) / kLongRequestLength;
  return was_in_call_ ? kCheckInterval : std::max(first_delay, 2 * kCheckInterval);
}

bool CallEndDetector::check_call_ended(bool are_requests_delayed, bool is_blocked_outside_call) {
  using enum ThreadStatus::State;
  const Duration gap = get_time() - reply_time_;
  const ThreadStatus thread = call_.get_thread_status(call_.thread_id);
  if (thread.state == kRunnable && !initial_cpu_time_) initial_cpu_time_ = thread.cpu_time;
  const bool is_starved = thread.state == kRunnable && thread.cpu_time - kMaxComputingGap < initial_cpu_time_;
  is_thread_stalled_ = is_starved || (thread.state == kUninterruptible && !is_blocked_outside_call);
  const bool is_stalled = is_starved ||
                          (thread.state == kUninterruptible && !is_blocked_outside_call &&
                           (call_.has_max_length || gap < kMaxUninterruptibleGap)) ||
                          (thread.state != kExited && call_.will_continue);
  const bool has_timeout = !waits_for_starved_thread_ || !thread.is_runnable_with_cpu_time();
  const bool is_in_call =
      (is_stalled && (gap < kMaxGap || !has_timeout)) || (are_requests_delayed && gap < kMaxGap / 2);
  // It takes two checks in a row. At the first, the thread may sleep because it has just queued its next request, or
  // did so while this process was paused.
  return std::exchange(was_in_call_, is_in_call) == false && !is_in_call;
}

bool CallEndDetector::has_timed_out() const { return get_time() - reply_time_ >= kMaxUninterruptibleGap; }

}  // namespace dcfs::fuse
