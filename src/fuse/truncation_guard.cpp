#include "fuse/truncation_guard.h"

#include <fcntl.h>

namespace dcfs::fuse {

void TruncationGuard::add_writable_handle(InodeId inode, FileHandle handle, int flags) {
  files_[inode].has_used_direct_io[handle] = (flags & O_DIRECT) != 0;
}

void TruncationGuard::remove_writable_handle(InodeId inode, FileHandle handle) {
  File& file = files_.at(inode);
  file.has_used_direct_io.erase(handle);
  if (file.has_used_direct_io.empty()) files_.erase(inode);
}

void TruncationGuard::record_attribute_read(InodeId inode, pid_t thread, std::string_view name) {
  const auto file = files_.find(inode);
  if (file != files_.end() && name == "security.capability") file->second.announced_threads.insert(thread);
}

void TruncationGuard::record_write(InodeId inode, FileHandle handle, pid_t thread, int flags) {
  File& file = files_.at(inode);
  file.announced_threads.erase(thread);
  if (flags & O_DIRECT) file.has_used_direct_io.at(handle) = true;
}

Status TruncationGuard::check_attribute_change(InodeId inode, pid_t thread, FileHandle truncated_handle) {
  const auto position = files_.find(inode);
  if (position == files_.end()) return {};
  File& file = position->second;
  const bool is_announced = file.announced_threads.erase(thread) > 0;
  const auto handle = file.has_used_direct_io.find(truncated_handle);
  if (is_announced || handle == file.has_used_direct_io.end() || !handle->second) return {};
  return make_error(ErrorCode::kIoError,
                    "refused the kernel's truncation of inode {:#x} after a failed asynchronous write of thread {}",
                    inode, thread);
}

}  // namespace dcfs::fuse
