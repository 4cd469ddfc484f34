#include "client/file/range_locks.h"

#include <algorithm>

namespace dcfs::client {
namespace {

// Applies only to a range lock that something waits for. A read whose range lock lapses is repeated.
constexpr Duration kReadLockTimeout = 5s;

}  // namespace

bool RangeLock::is_valid() const {
  return is_active() && owner_->session_.is_valid() && expiry_count_ == owner_->session_.get_expiry_count();
}

void RangeLock::cancel_timeout() {
  if (is_active()) deadline_ = TimePoint::max();
}

void RangeLock::release() {
  if (is_linked()) owner_->released_.notify_all();
  unlink();
}

void RangeLocks::add(RangeLock& range_lock, const LockedRange& locked) {
  range_lock.release();
  static_cast<LockedRange&>(range_lock) = locked;
  range_lock.owner_ = this;
  range_lock.id_ = ++last_id_;
  range_lock.expiry_count_ = session_.get_expiry_count();
  range_lock.deadline_ = locked.is_write ? TimePoint::max() : get_time() + kReadLockTimeout;
  range_lock.contended_since_.reset();
  range_locks_.push_back(range_lock);
}

bool RangeLocks::revoke_all() {
  const bool has_pending_data = std::ranges::any_of(range_locks_, &RangeLock::has_pending_data);
  range_locks_.clear();
  released_.notify_all();
  return has_pending_data;
}

bool RangeLocks::contains(const Predicate& predicate) const {
  return std::ranges::any_of(
      range_locks_, [&](const RangeLock& range_lock) { return predicate(range_lock) && range_lock.is_active(); });
}

uint64_t RangeLocks::get_written_end() const {
  uint64_t end = 0;
  for (const RangeLock& range_lock : range_locks_) end = std::max(end, range_lock.written_end);
  return end;
}

Task<> RangeLocks::wait_for_existing(Predicate predicate) {
  for (RangeLock& range_lock : range_locks_) {
    if (!range_lock.contended_since_ && predicate(range_lock)) range_lock.contended_since_ = get_time();
  }
  const auto is_blocking = [&, last_id = last_id_](const RangeLock& range_lock) {
    return range_lock.id_ <= last_id && predicate(range_lock) && range_lock.is_active();
  };
  while (true) {
    const auto range_lock = std::ranges::find_if(range_locks_, is_blocking);
    if (range_lock == range_locks_.end()) co_return;
    co_await released_.wait_until(range_lock->deadline_);
  }
}

Task<> RangeLocks::end_by_deadline(Predicate predicate, TimePoint deadline) {
  while (contains(predicate) && get_time() < deadline) co_await released_.wait_until(deadline);
  for (auto range_lock = std::ranges::find_if(range_locks_, predicate); range_lock != range_locks_.end();
       range_lock = std::ranges::find_if(range_locks_, predicate)) {
    range_lock->release();
  }
}

}  // namespace dcfs::client
