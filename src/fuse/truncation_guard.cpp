#include "fuse/truncation_guard.h"

#include "cluster/ownership.h"
#include "common/inode_number.h"
#include "fuse/call_classifier.h"

namespace dcfs::fuse {

void TruncationGuard::remove_writable_handle(InodeId inode) {
  if (--files_.at(inode).handle_count == 0) files_.erase(inode);
}

void TruncationGuard::record_attribute_read(InodeId inode, pid_t thread, std::string_view name) {
  const auto file = files_.find(inode);
  if (file != files_.end() && name == kCapabilitiesAttribute) file->second.announced_threads.insert(thread);
}

Task<Status> TruncationGuard::check_attribute_change(InodeId inode, pid_t thread, bool truncates_through_handle,
                                                     Semaphore& workers) {
  const auto file = files_.find(inode);
  if (file == files_.end()) co_return {};
  const bool is_announced = file->second.announced_threads.erase(thread) > 0;
  // An earlier call may have read the attribute. io_uring truncates only on its workers.
  if (!truncates_through_handle || (is_announced && !co_await is_submitting_io(thread, workers))) co_return {};
  co_return make_error(ErrorCode::kIoError,
                       "refused the kernel's truncation of inode {} after a failed asynchronous write of thread {}",
                       to_inode_number(inode), thread);
}

}  // namespace dcfs::fuse
