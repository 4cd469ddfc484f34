#pragma once

#include <map>

#include "common/scope_exit.h"
#include "fuse/coherence/sizes/cached_sizes.h"
#include "fuse/transport/channel.h"

namespace dcfs::fuse {

// Runs the SETATTR requests that set a size.
//
// The kernel holds back a file's write-backs until such a request has its reply. The truncation may wait for another
// client, which may wait for those write-backs. So the file must have no page that can be dirty, from the request for
// security.capability that precedes each truncation. If a page had to be read in between, the truncation is
// withdrawn and fails with EINTR, which ends the block too.
class Truncations {
 public:
  Truncations(FileSystem& file_system, Channel& channel, CachedSizes& sizes)
      : file_system_(file_system), channel_(channel), sizes_(sizes) {}

  // For a request of `thread` for security.capability. If it is in a truncation, drops the file's writable pages, and
  // delays new ones. It does the same with reads through the page cache, which may need a smaller size: the kernel
  // accepts none during a truncation.
  Task<> prepare(InodeId inode, pid_t thread);
  // For a SETATTR with a size. New writable pages stay delayed until the result is destroyed.
  std::shared_ptr<void> begin_request(InodeId inode, pid_t thread);
  Task<Result<proto::Attributes>> truncate(proto::SetAttributes::Request changes, Caller caller);
  bool is_running(InodeId inode) const { return request_numbers_.contains(inode); }
  // Waits until the request in progress on the file, if any, has its result.
  Task<> wait_for_reply(InodeId inode);
  // Tells that FileSystem::is_waiting_for_write_backs() has become true for a file.
  void notify_invalidation() { changed_.notify_all(); }

 private:
  friend class StateSerializer;

  struct Truncation {
    std::optional<Result<proto::Attributes>> result;
    bool is_withdrawn = false;
    bool has_reply = false;
  };

  Task<> expire_preparation(InodeId inode, pid_t thread, std::weak_ptr<void> block);
  Task<> run_truncation(proto::SetAttributes::Request changes, Caller caller, std::shared_ptr<Truncation> truncation);

  FileSystem& file_system_;
  Channel& channel_;
  CachedSizes& sizes_;
  // Each has its block of writable pages, or of reads through the page cache.
  std::map<std::pair<InodeId, pid_t>, std::shared_ptr<void>> preparations_;
  std::map<InodeId, uint64_t> request_numbers_;  // The kernel sends one request at a time for a file.
  uint64_t request_count_ = 0;
  Semaphore inspection_workers_{1};
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
