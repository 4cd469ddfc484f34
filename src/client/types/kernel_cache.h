#pragma once

#include "cluster/files/file_range.h"
#include "common/ids.h"
#include "runtime/async/task.h"

namespace dcfs {

// The pages and sizes that the kernel caches for a mount, and uses without a request. A FileSystem keeps them within
// its leases. Neither call may wait for a lease, except as stated.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // False if the kernel refuses writable shared mappings.
  virtual bool can_dirty_pages() const { return true; }
  // Drops the pages that overlap `range`. If they `may_be_dirty`, it returns only after their FileSystem::write_back().
  // It also waits for any FileSystem::read_pages() in `range`, whose pages are locked.
  virtual Task<> invalidate_pages(InodeId inode, Range range, bool may_be_dirty) = 0;
  // Makes the cached size equal to FileSystem::get_known_size(), but it can stay larger during a change through this
  // mount.
  virtual Task<> update_size(InodeId inode) = 0;
  // True while the cached size may exceed FileSystem::get_known_size().
  virtual bool may_have_larger_size(InodeId /*inode*/) const { return false; }
  // Lowers the size for the read of the pages in `range`. It waits for changes through
  // this mount, which may need a lease. If one waits for a page itself, it fails, or returns false if that read can be
  // answered nevertheless.
  virtual Task<Result<bool>> lower_size(InodeId inode, Range /*range*/) {
    co_await update_size(inode);
    co_return true;
  }
  // Prepares the size for the reply to that read, whose data ends at `data_end`. Fails if a thread that waits for one
  // of its pages would zero data.
  virtual Task<Status> raise_size(InodeId /*inode*/, Range /*range*/, uint64_t /*data_end*/, bool /*is_writable*/) {
    co_return {};
  }
  // Passes the dirty pages to FileSystem::write_back() and keeps them cached. Returns false if that is impossible.
  virtual Task<bool> try_write_back_pages(InodeId /*inode*/) { co_return false; }
  // Returns after the FileSystem::end_execution() of each process of the file that has exited.
  virtual Task<> wait_for_closes(InodeId /*inode*/) { co_return; }

  // These report the state that another process needs to invalidate the pages while this one is paused. Pages are
  // reported as cached before the kernel gets them, and as absent only once they are.
  virtual void record_open_state(InodeId /*inode*/, bool /*is_open*/) {}
  virtual void record_cached_pages(InodeId /*inode*/, Range /*range*/, bool /*is_writable*/) {}
  virtual void record_absent_pages(InodeId /*inode*/, Range /*range*/) {}
};

}  // namespace dcfs
