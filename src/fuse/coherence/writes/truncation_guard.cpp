#include "fuse/coherence/writes/truncation_guard.h"

#include "cluster/files/ownership.h"
#include "common/inode_number.h"
#include "fuse/coherence/calls/call_classifier.h"

namespace dcfs::fuse {

void TruncationGuard::remove_writable_handle(InodeId inode) {
  if (--files_.at(inode).handle_count == 0) files_.erase(inode);
}

void TruncationGuard::record_attribute_read(InodeId inode, pid_t thread, std::string_view name) {
  const auto file = files_.find(inode);
  if (file == files_.end() || name != kCapabilitiesAttribute) return;
  file->second.announced_threads.insert(thread);
  if (thread == 0) ++file->second.anonymous_announcement_count;
}

Task<Result<bool>> TruncationGuard::check_attribute_change(InodeId inode, pid_t thread, bool truncates_through_handle,
                                                           bool may_be_cached_size, Semaphore& workers) {
  const auto file = files_.find(inode);
  if (file == files_.end()) co_return false;
  const bool is_announced = file->second.announced_threads.erase(thread) > 0;
  if (!truncates_through_handle) co_return false;
  // All threads outside the PID namespace have the id 0, so only the lack of any announcement proves something.
  if (thread == 0) {
    size_t& count = file->second.anonymous_announcement_count;
    const bool may_be_announced = is_announced || count > 0;  // An upgrade keeps only the former.
    count -= std::min<size_t>(count, 1);
    co_return std::exchange(file->second.has_anonymous_failure, false) || may_be_cached_size || !may_be_announced;
  }
  // An earlier call may have read the attribute. io_uring truncates only on its workers.
  if (is_announced && !co_await is_submitting_io(thread, workers)) {
    co_return may_be_cached_size && !co_await may_be_truncating(thread, workers);
  }
  co_return make_error(ErrorCode::kIoError,
                       "refused the kernel's truncation of inode {} after a failed asynchronous write of thread {}",
                       to_inode_number(inode), thread);
}

}  // namespace dcfs::fuse
