#pragma once

#include "cluster/file_range.h"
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
  // Makes the cached size equal to FileSystem::get_known_size().
  virtual Task<> update_size(InodeId inode) = 0;
  // Returns after the FileSystem::end_execution() of each process of the file that has exited.
  virtual Task<> wait_for_closes(InodeId /*inode*/) { co_return; }

  // These report the state that another process needs to invalidate the pages while this one is paused. Pages are
  // reported as cached before the kernel gets them, and as absent only once they are.
  virtual void record_open_state(InodeId /*inode*/, bool /*is_open*/) {}
  virtual void record_cached_pages(InodeId /*inode*/, Range /*range*/, bool /*is_writable*/) {}
  virtual void record_absent_pages(InodeId /*inode*/, Range /*range*/) {}
};

}  // namespace dcfs
