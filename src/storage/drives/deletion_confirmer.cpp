#include "storage/drives/deletion_confirmer.h"

#include "common/timeouts.h"

namespace dcfs::storage {

Task<Result<proto::ConfirmDeletions::Response>> DeletionConfirmer::fetch_confirmation() {
  const uint64_t earlier_call_count = started_call_count_;
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (result_call_number_ <= earlier_call_count) {
    ++started_call_count_;
    result_ = co_await cluster_.call_leader<proto::ConfirmDeletions>(kManagerRaftGroup, {}, timeouts::kCallTimeout);
    result_call_number_ = started_call_count_;
  }
  co_return *result_;
}

}  // namespace dcfs::storage
