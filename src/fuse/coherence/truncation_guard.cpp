#include "fuse/coherence/truncation_guard.h"

#include "cluster/ownership.h"
#include "common/inode_number.h"
#include "fuse/coherence/call_classifier.h"

namespace dcfs::fuse {

void TruncationGuard::remove_writable_handle(InodeId inode) {
  if (--files_.at(inode).handle_count == 0) files_.erase(inode);
}

void TruncationGuard::record_attribute_read(InodeId inode, pid_t thread, std::string_view name) {
  const auto file = files_.find(inode);
  if (file != files_.end() && name == kCapabilitiesAttribute) file->second.announced_threads.insert(thread);
}

void TruncationGuard::record_failed_write(InodeId inode, pid_t thread, uint64_t request_end, uint64_t min_size) {
  if (thread != 0) return;
  File& file = files_.at(inode);
  file.min_size = std::exchange(file.has_anonymous_failure, true) ? std::min(file.min_size, min_size) : min_size;
  file.failed_request_end = request_end;
}

void TruncationGuard::record_min_size(InodeId inode, uint64_t min_size) {
  File& file = files_.at(inode);
  file.min_size = std::min(file.min_size, min_size);
}

// The requests of one call arrive in ascending order.
void TruncationGuard::record_write_offset(InodeId inode, uint64_t offset) {
  if (File& file = files_.at(inode); offset < file.failed_request_end) file.has_anonymous_failure = false;
}

// A write removes only the cached sizes below one that stays.
void TruncationGuard::record_requested_size(InodeId inode, uint64_t size, const AppendOffsets& cached_sizes) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  const bool exceeds_cached_sizes = size > cached_sizes.get_min_offset() && !cached_sizes.is_within_bounds(size);
  if (size < file->second.min_size || exceeds_cached_sizes) file->second.has_anonymous_failure = false;
}

Task<Result<bool>> TruncationGuard::check_attribute_change(InodeId inode, pid_t thread, bool truncates_through_handle,
                                                           bool may_be_cached_size, Semaphore& workers) {
  const auto file = files_.find(inode);
  if (file == files_.end()) co_return false;
  const bool is_announced = file->second.announced_threads.erase(thread) > 0;
  if (!truncates_through_handle) co_return false;
  // All threads outside the PID namespace have the id 0, so their earlier requests prove nothing.
  if (thread == 0) co_return std::exchange(file->second.has_anonymous_failure, false) || may_be_cached_size;
  // An earlier call may have read the attribute. io_uring truncates only on its workers.
  if (is_announced && !co_await is_submitting_io(thread, workers)) {
    co_return may_be_cached_size && !co_await may_be_truncating(thread, workers);
  }
  co_return make_error(ErrorCode::kIoError,
                       "refused the kernel's truncation of inode {} after a failed asynchronous write of thread {}",
                       to_inode_number(inode), thread);
}

}  // namespace dcfs::fuse
