#pragma once

#include "fuse/coherence/sizes/cached_sizes.h"

namespace dcfs::fuse {

// Makes each read through the page cache return the last block of a file together with the size of the same version.
//
// The kernel cuts such a read at its cached size, which it reads before or after it has taken the pages. Other clients
// change the file in between. So each call gets a snapshot of the file's end, the kernel's size does not grow during
// the call, and its pages end with that snapshot if the file's size has changed (journal/cached-reads.md).
class CachedReads {
 public:
  CachedReads(FileSystem& file_system, CachedSizes& sizes) : file_system_(file_system), sizes_(sizes) {}

  // For the GETATTR that precedes each such call. Returns the size for its reply, which must follow without a
  // suspension.
  Task<Result<std::optional<uint64_t>>> begin_call(InodeId inode, FileHandle handle, pid_t thread);
  // For a READ of the pages in `range`.
  std::unique_ptr<PageFilter> create_filter(InodeId inode, FileHandle handle, pid_t thread, Range range);

 private:
  class TailFilter;

  // If the call reaches the block, it fetches that at once, because a later write can delete its stripe.
  Task<Result<TailVersion>> read_tail(ReadCalls& calls, FileHandle handle, uint64_t call_end);

  FileSystem& file_system_;
  CachedSizes& sizes_;
  TaskScope fetches_;
};

}  // namespace dcfs::fuse
