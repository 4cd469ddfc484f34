#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

#include "runtime/async/task.h"

namespace dcfs::fuse {

// Keeps the zeros that follow the end of one file in its cached pages from being returned as data.
//
// A read through the page cache takes references to pages first, and reads the size afterwards. If its thread is
// descheduled in between, an invalidation does not reach those references. So the size must not grow until it has run.
class PaddedPages {
 public:
  // Call it just before each reply to a thread that may be reading through the page cache.
  void record_reader(pid_t thread);
  // The kernel fills the pages of a reply with zeros from `offset`.
  void record_padding(uint64_t offset);
  bool has_padding_below(uint64_t size) const { return padding_offset_ < size; }
  // Waits until no reader can combine a padded page with a later size. Call it after the invalidation of those pages.
  Task<> wait_for_readers();

 private:
  std::set<pid_t> reader_threads_;
  uint64_t padding_offset_ = UINT64_MAX;
  uint64_t padded_reply_count_ = 0;
};

}  // namespace dcfs::fuse
