#include "client/block_holds.h"

namespace dcfs::client {

BlockHold& BlockHolds::add(uint64_t thread_id, BlockHold::Kind kind, Duration timeout) {
  end(thread_id);
  BlockHold& hold = holds_[thread_id];
  hold.kind = kind;
  hold.id = ++last_id_;
  hold.start_time = get_time();
  set_timeout(hold, timeout);
  if (!std::exchange(is_timer_running_, true)) timer_.spawn(expire_holds());
  return hold;
}

BlockHold* BlockHolds::find(uint64_t thread_id) {
  const auto position = holds_.find(thread_id);
  return position == holds_.end() ? nullptr : &position->second;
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

void BlockHolds::buffer_all() {
  for (auto& [thread_id, hold] : holds_) {
    if (hold.kind != BlockHold::Kind::kRead) buffer_data_(hold);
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
  const uint64_t last_id = last_id_;
  const Predicate is_blocking = [&](const BlockHold& hold) { return hold.id <= last_id && predicate(hold); };
  while (contains(is_blocking)) co_await changed_.wait();
}

Task<> BlockHolds::expire_holds() {
  while (!holds_.empty()) {
    TimePoint deadline = TimePoint::max();
    for (const auto& [thread_id, hold] : holds_) deadline = std::min(deadline, hold.deadline);
    co_await changed_.wait_until(deadline);
    end_if([now = get_time()](const BlockHold& hold) { return hold.deadline <= now; });
  }
  is_timer_running_ = false;
}

}  // namespace dcfs::client
