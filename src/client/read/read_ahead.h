#pragma once

#include <vector>

#include "client/types/range_set.h"

namespace dcfs::client {

// Finds the sequential streams among the reads of one handle, and decides what to prefetch for them.
class ReadAhead {
 public:
  // Records a read, and returns the range to prefetch, which is often empty. `had_to_wait` tells that its data was not
  // in the cache yet. A stream takes no more than `capacity`, the prefetch memory that is still free, so that many
  // streams converge on equal shares.
  Range record_read(Range range, bool had_to_wait, uint64_t capacity);
  // True if a read of `range` continues a stream that prefetches. Call it before record_read().
  bool is_streaming(Range range) const;
  // Tells that the last returned range was prefetched up to `end`.
  void record_prefetch(uint64_t end) { streams_.back().prefetched_end = end; }

 private:
  struct Stream {
    Range consumed;
    uint64_t request_count = 0;
    uint64_t prefetched_end = 0;
    uint64_t window_limit = 0;
  };

  Stream& select_stream(Range range);

  std::vector<Stream> streams_;  // Least recently used first.
};

}  // namespace dcfs::client
