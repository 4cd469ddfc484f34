#include "fuse/truncation_guard.h"

#include "cluster/ownership.h"

namespace dcfs::fuse {

void TruncationGuard::remove_writable_handle(InodeId inode) {
  if (--files_.at(inode).handle_count == 0) files_.erase(inode);
}

void TruncationGuard::record_attribute_read(InodeId inode, pid_t thread, std::string_view name) {
  const auto file = files_.find(inode);
  if (file != files_.end() && name == kCapabilitiesAttribute) file->second.announced_threads.insert(thread);
}

Status TruncationGuard::check_attribute_change(InodeId inode, pid_t thread, bool truncates_through_handle) {
  const auto file = files_.find(inode);
  if (file == files_.end() || file->second.announced_threads.erase(thread) > 0 || !truncates_through_handle) return {};
  return make_error(ErrorCode::kIoError,
                    "refused the kernel's truncation of inode {:#x} after a failed asynchronous write of thread {}",
                    inode, thread);
}

}  // namespace dcfs::fuse
