#include "runtime/async/synchronization.h"

namespace dcfs {

Task<> Condition::wait() {
  Waiter waiter;
  waiters_.push_back(waiter);
  co_await waiter;
}

Task<bool> Condition::wait_until(TimePoint deadline) {
  Waiter waiter(deadline);
  waiters_.push_back(waiter);
  co_return co_await waiter;
}

void Condition::notify_all() {
  while (!waiters_.empty()) waiters_.front().wake();
}

Semaphore::Permit::Permit(Semaphore& semaphore, uint64_t units) : semaphore_(&semaphore), units_(units) {
  semaphore.used_units_ += units;
}

Semaphore::Permit::Permit(Permit&& other) noexcept
    : semaphore_(std::exchange(other.semaphore_, nullptr)), units_(other.units_) {}

Semaphore::Permit& Semaphore::Permit::operator=(Permit&& other) noexcept {
  if (this != &other) {
    release();
    semaphore_ = std::exchange(other.semaphore_, nullptr);
    units_ = other.units_;
  }
  return *this;
}

Semaphore::Permit::~Permit() { release(); }

void Semaphore::Permit::release() {
  if (Semaphore* semaphore = std::exchange(semaphore_, nullptr)) {
    semaphore->used_units_ -= units_;
    semaphore->grant_requests();
  }
}

Semaphore::Request::Request(Semaphore& owner, uint64_t requested_units) : semaphore(owner), units(requested_units) {
  semaphore.requests_.push_back(*this);
  ++semaphore.waiter_count_;
}

// A cancelled request may have been blocking smaller ones behind it.
Semaphore::Request::~Request() {
  if (!is_linked()) return;
  unlink();
  --semaphore.waiter_count_;
  semaphore.grant_requests();
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t units) {
  if (std::optional<Permit> permit = try_acquire(units)) co_return std::move(*permit);
  Request request(*this, units);
  co_await request.waiter;
  co_return std::move(request.permit);
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(uint64_t units) {
  if (!requests_.empty() || !can_grant(units)) return std::nullopt;
  return Permit(*this, units);
}

void Semaphore::set_capacity(uint64_t capacity) {
  capacity_ = capacity;
  grant_requests();
}

bool Semaphore::can_grant(uint64_t units) const {
  return used_units_ == 0 || (used_units_ <= capacity_ && units <= capacity_ - used_units_);
}

void Semaphore::grant_requests() {
  while (!requests_.empty() && can_grant(requests_.front().units)) {
    Request& request = requests_.front();
    requests_.pop_front();
    --waiter_count_;
    request.permit = Permit(*this, request.units);
    request.waiter.wake();
  }
}

}  // namespace dcfs
