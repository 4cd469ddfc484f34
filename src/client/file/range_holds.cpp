#include "client/file/range_holds.h"

#include <algorithm>

namespace dcfs::client {
namespace {

// Applies only to a hold that something waits for. A read whose hold lapses is repeated.
constexpr Duration kReadHoldTimeout = 5s;

}  // namespace

bool RangeHold::is_valid() const {
  return is_active() && owner_->session_.is_valid() && expiry_count_ == owner_->session_.get_expiry_count();
}

void RangeHold::cancel_timeout() {
  if (is_active()) deadline_ = TimePoint::max();
}

void RangeHold::release() {
  if (is_linked()) owner_->released_.notify_all();
  unlink();
}

void RangeHolds::add(RangeHold& hold, const HeldRange& held) {
  hold.release();
  static_cast<HeldRange&>(hold) = held;
  hold.owner_ = this;
  hold.id_ = ++last_id_;
  hold.expiry_count_ = session_.get_expiry_count();
  hold.deadline_ = held.is_write ? TimePoint::max() : get_time() + kReadHoldTimeout;
  hold.contended_since_.reset();
  holds_.push_back(hold);
}

bool RangeHolds::revoke_all() {
  const bool has_pending_data = std::ranges::any_of(holds_, &RangeHold::has_pending_data);
  holds_.clear();
  released_.notify_all();
  return has_pending_data;
}

bool RangeHolds::contains(const Predicate& predicate) const {
  return std::ranges::any_of(holds_, [&](const RangeHold& hold) { return predicate(hold) && hold.is_active(); });
}

uint64_t RangeHolds::get_written_end() const {
  uint64_t end = 0;
  for (const RangeHold& hold : holds_) end = std::max(end, hold.written_end);
  return end;
}

Task<> RangeHolds::wait_for_existing(Predicate predicate) {
  for (RangeHold& hold : holds_) {
    if (!hold.contended_since_ && predicate(hold)) hold.contended_since_ = get_time();
  }
  const auto is_blocking = [&, last_id = last_id_](const RangeHold& hold) {
    return hold.id_ <= last_id && predicate(hold) && hold.is_active();
  };
  while (true) {
    const auto hold = std::ranges::find_if(holds_, is_blocking);
    if (hold == holds_.end()) co_return;
    co_await released_.wait_until(hold->deadline_);
  }
}

Task<> RangeHolds::end_by_deadline(Predicate predicate, TimePoint deadline) {
  while (contains(predicate) && get_time() < deadline) co_await released_.wait_until(deadline);
  for (auto hold = std::ranges::find_if(holds_, predicate); hold != holds_.end();
       hold = std::ranges::find_if(holds_, predicate)) {
    hold->release();
  }
}

}  // namespace dcfs::client
