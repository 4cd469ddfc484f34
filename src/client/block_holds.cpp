#include "client/block_holds.h"

namespace dcfs::client {

namespace {

constexpr Duration kRequestTimeout = 5s;
// The wait for the next part of a call is in proportion to the length of the last one. A long request is probably cut,
// while a short one is cut only if it came from hundreds of small vectors, and its hold delays everybody else.
constexpr Duration kMinIdleTimeout = 10ms;
constexpr Duration kMaxIdleTimeout = 200ms;
constexpr Duration kStallDuration = 50ms;
constexpr uint64_t kLongRequestLength = 512 * kKiB;
// Well below the timeout of the operations that wait for a hold.
constexpr Duration kMaxPostponement = 10s;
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

void BlockHolds::begin_request(BlockHold& hold) { set_timeout(hold, kRequestTimeout); }

void BlockHolds::finish_request(uint64_t thread_id, uint64_t length) {
  BlockHold& hold = holds_.at(thread_id);
  const bool is_probably_last = length < std::exchange(hold.last_request_length, length) || length < kLongRequestLength;
  const Duration contended_duration = get_time() - hold.contended_since.value_or(get_time());
  if (hold.kind == BlockHold::Kind::kAppend &&
      contended_duration >= (is_probably_last ? kMinContendedDuration : kMaxContendedDuration)) {
    end(thread_id);
    return;
  }
  restart_idle_timeout(hold);
}

void BlockHolds::restart_idle_timeout(BlockHold& hold) {
  const Duration timeout =
      kMaxIdleTimeout * std::min(hold.last_request_length, kLongRequestLength) / kLongRequestLength;
  set_timeout(hold, std::max(timeout, kMinIdleTimeout));
}

void BlockHolds::set_timeout(BlockHold& hold, Duration timeout) {
  hold.deadline = get_time() + timeout;
  changed_.notify_all();
}

void BlockHolds::end(uint64_t thread_id) {
  BlockHold* hold = find(thread_id);
  if (hold == nullptr) return;
  if (hold->kind != BlockHold::Kind::kRead) buffer_data_(*hold);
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

Task<> BlockHolds::expire_holds() {
  while (!holds_.empty()) {
    TimePoint deadline = TimePoint::max();
    for (const auto& [thread_id, hold] : holds_) deadline = std::min(deadline, hold.deadline);
    co_await changed_.wait_until(deadline);
    // If this process was paused, the next parts of the calls are waiting to be received.
    if (get_time() - deadline > kStallDuration) co_await sleep_for(kMinIdleTimeout);
    const bool is_postponed = are_requests_delayed_();
    const TimePoint cutoff = is_postponed ? get_time() - kMaxPostponement : get_time();
    end_if([cutoff](const BlockHold& hold) { return hold.deadline <= cutoff; });
    if (is_postponed && deadline <= get_time()) co_await sleep_for(kMinIdleTimeout);
  }
  is_timer_running_ = false;
}

}  // namespace dcfs::client
