#include "client/file/lease_pin.h"

#include "client/file/file_leases.h"

namespace dcfs::client {
namespace {

constexpr Duration kDeadlockCheckInterval = 2s;

}  // namespace

Task<Status> LeasePin::acquire() {
  while (!recall_lock_) {
    co_await file_->recall_mutex.acquire();  // The recalls that have waited for an earlier pin go first.
    DCFS_CO_RETURN_IF_ERROR(co_await lease_for_pin(*file_));
    recall_lock_ = file_->recall_mutex.try_acquire();
  }
  expiry_count_ = file_->session.get_expiry_count();
  revocation_count_ = file_->revocation_count;
  co_return Status();
}

Task<> LeasePin::release_if_deadlocked() {
  do {
    co_await sleep_for(kDeadlockCheckInterval);
  } while (file_->recall_mutex.get_waiter_count() == 0);
  recall_lock_.reset();
}

bool LeasePin::is_valid() const {
  return recall_lock_ && file_->leases.covers(kWholeFile) && file_->session.is_valid() &&
         expiry_count_ == file_->session.get_expiry_count() && revocation_count_ == file_->revocation_count;
}

}  // namespace dcfs::client
