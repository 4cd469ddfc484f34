#include "client/block_holds.h"

namespace dcfs::client {

namespace {

// A read whose hold ends while it is being served starts again. A write cannot, so it fails before its hold ends.
constexpr Duration kReadRequestTimeout = 5s;
constexpr Duration kWriteRequestTimeout = 2min;
// The wait for the next part of a call is in proportion to the length of the last one. A long request is probably cut,
// while a short one is cut only if it came from hundreds of small vectors, and its hold delays everybody else.
constexpr Duration kMinIdleTimeout = 10ms;
constexpr Duration kMaxIdleTimeout = 200ms;
constexpr uint64_t kLongRequestLength = 512 * kKiB;
// After that wait, the hold lasts while the thread may be between two requests.
constexpr Duration kThreadCheckInterval = 5ms;
// Between two requests, the kernel only pins the next pages. A thread that computes for longer has left the call.
constexpr Duration kMaxCpuTimeInGap = 20ms;
// An uninterruptible sleep is a page fault of the call, or a wait of the next call, possibly for this hold.
constexpr Duration kMaxUninterruptibleGap = 2s;
// Both are below the timeout of the operations that wait for a hold.
constexpr Duration kMaxPostponement = 10s;
constexpr Duration kMaxGap = 20s;
// Back-to-back appends look like one endless call. While others wait, their hold ends at the first request after the
// shorter delay that is probably the last of its call, and at any request after the longer one.
constexpr Duration kMinContendedDuration = 20ms;
constexpr Duration kMaxContendedDuration = 2s;

}  // namespace

BlockHold& BlockHolds::add(uint64_t thread_id, BlockHold::Kind kind) {
  end(thread_id);
  BlockHold& hold = holds_[thread_id];
  hold.kind = kind;
  hold.id = ++last_id_;
  begin_request(hold);
  if (!std::exchange(is_timer_running_, true)) timer_.spawn(expire_holds());
  return hold;
}

BlockHold* BlockHolds::find(uint64_t thread_id) {
  const auto position = holds_.find(thread_id);
  return position == holds_.end() ? nullptr : &position->second;
}

void BlockHolds::begin_request(BlockHold& hold) {
  hold.gap.reset();
  set_timeout(hold, hold.kind == BlockHold::Kind::kRead ? kReadRequestTimeout : kWriteRequestTimeout);
}

void BlockHolds::finish_request(const CallContinuation& call, uint64_t length) {
  BlockHold& hold = holds_.at(call.thread_id);
  hold.call = call;
  const bool is_probably_last = length < std::exchange(hold.last_request_length, length) || length < kLongRequestLength;
  const Duration contended_duration = get_time() - hold.contended_since.value_or(get_time());
  if (hold.kind == BlockHold::Kind::kAppend && !call.will_continue &&
      contended_duration >= (is_probably_last ? kMinContendedDuration : kMaxContendedDuration)) {
    end(call.thread_id);
    return;
  }
  restart_idle_timeout(hold);
}

void BlockHolds::restart_idle_timeout(BlockHold& hold) {
  const Duration timeout =
      kMaxIdleTimeout * std::min(hold.last_request_length, kLongRequestLength) / kLongRequestLength;
  hold.gap = BlockHold::Gap{.start_time = get_time()};
  set_timeout(hold, std::max(timeout, kMinIdleTimeout));
}

void BlockHolds::set_timeout(BlockHold& hold, Duration timeout) {
  hold.deadline = get_time() + timeout;
  changed_.notify_all();
}

void BlockHolds::end(uint64_t thread_id) {
  BlockHold* hold = find(thread_id);
  if (hold == nullptr) return;
  if (hold->kind != BlockHold::Kind::kRead) finish_write_(*hold);
  holds_.erase(thread_id);
  changed_.notify_all();
}

void BlockHolds::end_if(const Predicate& predicate) {
  for (auto position = holds_.begin(); position != holds_.end();) {
    const auto& [thread_id, hold] = *position++;
    if (predicate(hold)) end(thread_id);
  }
}

bool BlockHolds::contains(const Predicate& predicate) const {
  return std::ranges::any_of(holds_, [&](const auto& entry) { return predicate(entry.second); });
}

uint64_t BlockHolds::get_written_end() const {
  uint64_t end = 0;
  for (const auto& [thread_id, hold] : holds_) {
    if (hold.kind != BlockHold::Kind::kRead) end = std::max(end, hold.cut_offset);
  }
  return end;
}

Task<> BlockHolds::wait_for_existing(Predicate predicate) {
  for (auto& [thread_id, hold] : holds_) {
    if (!hold.contended_since && predicate(hold)) hold.contended_since = get_time();
  }
  const uint64_t last_id = last_id_;
  const Predicate is_blocking = [&](const BlockHold& hold) { return hold.id <= last_id && predicate(hold); };
  while (contains(is_blocking)) co_await changed_.wait();
}

bool BlockHolds::may_be_in_call(BlockHold& hold) const {
  using enum ThreadStatus::State;
  if (!hold.gap) return false;
  BlockHold::Gap& gap = *hold.gap;
  const Duration gap_duration = get_time() - gap.start_time;
  const ThreadStatus thread = hold.call.get_thread_status(hold.call.thread_id);
  if (thread.state == kRunnable && !gap.initial_cpu_time) gap.initial_cpu_time = thread.cpu_time;
  const bool is_stalled = (thread.state == kRunnable && thread.cpu_time < *gap.initial_cpu_time + kMaxCpuTimeInGap) ||
                          (thread.state == kUninterruptible && gap_duration < kMaxUninterruptibleGap) ||
                          (thread.state != kExited && hold.call.will_continue);
  const bool is_in_call =
      (is_stalled && gap_duration < kMaxGap) || (are_requests_delayed_() && gap_duration < kMaxPostponement);
  // It takes two checks in a row. At the first, the thread may sleep because it has just queued its next request, or
  // did so while this process was paused.
  return !std::exchange(gap.has_thread_left, !is_in_call) || is_in_call;
}

Task<> BlockHolds::expire_holds() {
  while (!holds_.empty()) {
    TimePoint deadline = TimePoint::max();
    for (const auto& [thread_id, hold] : holds_) deadline = std::min(deadline, hold.deadline);
    co_await changed_.wait_until(deadline);
    const TimePoint now = get_time();
    for (auto& [thread_id, hold] : holds_) {
      if (hold.deadline <= now && may_be_in_call(hold)) hold.deadline = get_time() + kThreadCheckInterval;
    }
    end_if([now](const BlockHold& hold) { return hold.deadline <= now; });
  }
  is_timer_running_ = false;
}

}  // namespace dcfs::client
