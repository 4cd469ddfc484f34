#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "client/file_system.h"

namespace dcfs::fuse {

// Refuses the truncations that no application has asked for.
//
// When an asynchronous O_DIRECT write beyond the kernel's cached size fails, the kernel truncates the file to that
// size, which would delete what other clients have appended. The request equals that of ftruncate(2). But every
// truncation by an application first asks for the attribute security.capability (journal/dependency-review.md).
class TruncationGuard {
 public:
  void add_writable_handle(InodeId inode, FileHandle handle, int flags);
  void remove_writable_handle(InodeId inode, FileHandle handle);

  void record_attribute_read(InodeId inode, pid_t thread, std::string_view name);
  // For a write or an allocation. `flags` are those of the call, because F_SETFL can add O_DIRECT.
  void record_write(InodeId inode, FileHandle handle, pid_t thread, int flags);
  // For every SETATTR. `truncated_handle` is 0 unless it sets the size through a handle.
  Status check_attribute_change(InodeId inode, pid_t thread, FileHandle truncated_handle);

 private:
  struct File {
    std::map<FileHandle, bool> has_used_direct_io;
    std::set<pid_t> announced_threads;  // Their last request for the file has read security.capability.
  };

  std::map<InodeId, File> files_;
};

}  // namespace dcfs::fuse
