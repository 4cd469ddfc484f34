#pragma once

#include <sys/types.h>

#include <map>

#include "client/types/range_set.h"
#include "common/buffer.h"
#include "common/ids.h"

namespace dcfs::fuse {

// Tracks the threads that may still zero a part of a cached page.
//
// When a reply changes the kernel's size, its thread later zeroes the rest of the page at that size, and then writes
// back and drops all pages. It takes no lock of the inode, and waits for a read of that page. So the page can have
// bytes that were appended since, and a store to any other byte makes the kernel write back the zeros.
class PageTruncations {
 public:
  // Call it just before a reply that may change the kernel's size to `size`.
  void record_reply(InodeId inode, pid_t thread, uint64_t size);
  // A request shows that its thread has finished with its last reply.
  void record_request(pid_t thread) { replies_.erase(thread); }
  // Call it just before the reply to a read of pages. Only a page that is read before the thread has finished is at
  // risk.
  void record_page_read(InodeId inode, Range range);
  // Returns the ranges of a write-back, without those that such a thread may have zeroed.
  client::RangeSet exclude_zeroed_ranges(InodeId inode, uint64_t offset, const Buffer& data) const;

 private:
  friend class StateSerializer;

  struct Reply {
    InodeId inode = 0;
    uint64_t size = 0;
    Duration cpu_time{};           // Of its thread.
    bool has_later_bytes = false;  // The page has been read with bytes beyond `size`.
  };

  static bool is_applied(pid_t thread, const Reply& reply);

  std::map<pid_t, Reply> replies_;
};

}  // namespace dcfs::fuse
