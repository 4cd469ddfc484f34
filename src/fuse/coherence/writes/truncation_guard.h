#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "client/file_system.h"

namespace dcfs::fuse {

// Refuses the truncations that no application has asked for.
//
// When an asynchronous write beyond the kernel's cached size fails, the kernel truncates the file to that
// size, which would delete what other clients have appended. The request equals that of ftruncate(2). But every
// truncation by an application first asks for the attribute security.capability (journal/dependency-review.md).
class TruncationGuard {
 public:
  void add_writable_handle(InodeId inode) { ++files_[inode].handle_count; }
  void remove_writable_handle(InodeId inode);

  void record_attribute_read(InodeId inode, pid_t thread, std::string_view name);
  // For a write or an allocation.
  void record_write(InodeId inode, pid_t thread) { files_.at(inode).announced_threads.erase(thread); }
  void record_failed_write(InodeId inode, pid_t thread) { files_.at(inode).has_anonymous_failure |= thread == 0; }
  // For every SETATTR. `truncates_through_handle` tells that it sets only the size, through a file handle, and
  // `may_be_cached_size` that the kernel may have had that size. Fails for a truncation by the kernel. Returns true if
  // the origin of a truncation is unknown, so that it may succeed only if it leaves the size unchanged.
  Task<Result<bool>> check_attribute_change(InodeId inode, pid_t thread, bool truncates_through_handle,
                                            bool may_be_cached_size, Semaphore& workers);

 private:
  friend class StateSerializer;

  struct File {
    size_t handle_count = 0;
    std::set<pid_t> announced_threads;  // Their last request for the file has read security.capability.
    // A write by a thread outside the PID namespace has failed since the last truncation by such a thread.
    bool has_anonymous_failure = false;
    // How often such threads have read security.capability, less their truncations through a handle.
    size_t anonymous_announcement_count = 0;
  };

  std::map<InodeId, File> files_;
};

}  // namespace dcfs::fuse
