#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "client/file_system.h"
#include "fuse/coherence/append_offsets.h"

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
  // The request ends at `request_end`, and the kernel's cached size is at least `min_size`.
  void record_failed_write(InodeId inode, pid_t thread, uint64_t request_end = 0, uint64_t min_size = 0);
  // Call it before a successful write removes the cached sizes from `min_size` on, which a failed call can still use.
  void record_min_size(InodeId inode, uint64_t min_size);
  // These two forget a failure if the request cannot belong to its call, which has then released the inode's lock.
  void record_write_offset(InodeId inode, uint64_t offset);
  void record_requested_size(InodeId inode, uint64_t size, const AppendOffsets& cached_sizes);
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
    // Of that failure. An upgrade resets both to 0, which excludes no request.
    uint64_t failed_request_end = 0;
    uint64_t min_size = 0;
  };

  std::map<InodeId, File> files_;
};

}  // namespace dcfs::fuse
