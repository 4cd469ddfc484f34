#include "metadata/leader/handlers/lock_queue.h"

#include "common/timeouts.h"
#include "metadata/state/locks.h"

namespace dcfs::metadata {
namespace {

// A waiter that a signal has interrupted sends no further request, and can delay the next one by this.
constexpr Duration kPositionTimeout = timeouts::kStallTimeout;

std::string make_queue_key(const proto::SetLock::Request& request) {
  const proto::FileLock& lock = request.lock();
  return make_key(Table::kLocks, request.inode_id()) + fmt::format("{} {} {} {}", lock.is_flock(),
                                                                   static_cast<int>(lock.type()), lock.range().begin(),
                                                                   lock.range().end());
}

std::string make_waiter_key(const proto::SetLock::Request& request) {
  return fmt::format("{} {} {}", make_queue_key(request), request.header().session_id(), request.lock().owner());
}

Task<> expire_queue_position(Leadership& leadership, std::string key) {
  co_await sleep_for(kPositionTimeout);
  auto& positions = leadership.kept_queue_positions;
  if (const auto entry = positions.find(key); entry != positions.end() && get_time() >= entry->second.expiry_time)
    positions.erase(entry);
}

}  // namespace

LockWaiter::LockWaiter(KeyedMutex& mutex, const std::string& queue_key) : guard_(mutex.try_lock(queue_key)) {
  if (guard_) return;
  scope_->spawn([this, &mutex, queue_key]() -> Task<> {
    guard_.emplace(co_await mutex.lock(queue_key));
    became_head_.notify_all();
  });
}

Task<> LockWaiter::wait_until_head(TimePoint deadline) {
  if (!guard_) co_await became_head_.wait_until(deadline);
}

void LockWaiter::leave_queue() {
  scope_.reset();
  guard_.reset();
}

Task<std::shared_ptr<LockWaiter>> wait_in_lock_queue(Leadership& leadership, const proto::SetLock::Request& request,
                                                     TimePoint deadline) {
  const auto has_conflict = [&](SessionId session_id) {
    return find_conflicting_lock(leadership.get_state(), request.inode_id(), session_id, request.lock()).has_value();
  };
  if (get_time() >= deadline || request.lock().type() == proto::FileLock::UNLOCKED) co_return nullptr;
  std::shared_ptr<LockWaiter> waiter;
  if (auto entry = leadership.kept_queue_positions.extract(make_waiter_key(request)))
    waiter = std::move(entry.mapped().waiter);
  if (!waiter) waiter = std::make_shared<LockWaiter>(leadership.key_mutex, make_queue_key(request));
  // The owner's own locks may be what blocks the head.
  const auto may_overtake = [&] { return !has_conflict(request.header().session_id()) && has_conflict(0); };
  while (!waiter->is_head() && get_time() < deadline && !may_overtake())
    co_await waiter->wait_until_head(std::min(deadline, get_time() + timeouts::kRetryDelay));
  co_return waiter;
}

void keep_queue_position(Leadership& leadership, const proto::SetLock::Request& request,
                         std::shared_ptr<LockWaiter> waiter) {
  if (!waiter->is_queued()) return;
  std::string key = make_waiter_key(request);
  leadership.kept_queue_positions.insert({key, {std::move(waiter), get_time() + kPositionTimeout}});
  leadership.scope.spawn(expire_queue_position(leadership, std::move(key)));
}

}  // namespace dcfs::metadata
