#include "runtime/async/shared_semaphore.h"

#include "common/check.h"

namespace dcfs {

SharedSemaphore::Permit::~Permit() {
  if (units_ == 0) return;
  const std::lock_guard lock(semaphore_.mutex_);
  semaphore_.free_units_ += units_;
  semaphore_.grant_requests();
}

SharedSemaphore::Request::Request(SharedSemaphore& owner, uint64_t requested_units)
    : semaphore(owner), units(requested_units) {
  const std::lock_guard lock(semaphore.mutex_);
  semaphore.requests_.push_back(*this);
  semaphore.grant_requests();
}

SharedSemaphore::Request::~Request() {
  const std::lock_guard lock(semaphore.mutex_);
  if (!is_linked()) semaphore.free_units_ += units;
  unlink();
  semaphore.grant_requests();
}

Task<SharedSemaphore::Permit> SharedSemaphore::acquire(uint64_t units) {
  DCFS_CHECK(units <= capacity_);
  if (try_take_units(units)) co_return Permit(*this, units);
  Request request(*this, units);
  co_await request.grant.wait();
  co_return Permit(*this, std::exchange(request.units, 0));
}

bool SharedSemaphore::try_take_units(uint64_t units) {
  const std::lock_guard lock(mutex_);
  if (!requests_.empty() || units > free_units_) return false;
  free_units_ -= units;
  return true;
}

void SharedSemaphore::grant_requests() {
  while (!requests_.empty() && requests_.front().units <= free_units_) {
    const Request& request = requests_.front();
    requests_.pop_front();
    free_units_ -= request.units;
    request.executor.post([grant = request.grant] { grant.set(true); });
  }
}

}  // namespace dcfs
