#pragma once

#include <functional>
#include <vector>

#include "fuse/coherence/pages/page_records.h"

namespace dcfs::fuse {

struct ParallelInvalidationOptions {
  uint64_t chunk_size = 2 * kMiB;  // Of the range in one notification.
  size_t running_thread_count = 8;
  size_t max_thread_count = 4096;  // Including the blocked ones.
  Duration check_interval = 100us;
  Duration idle_check_interval = 10ms;  // While all threads are blocked.
};

// Makes the pages in `ranges` inaccessible, although no process answers the requests of the connection `device`.
//
// A notification blocks at the first page that is dirty or being read. That page stays locked, so accesses to it block
// too, but the following pages stay accessible. So the range of a blocked notification is repeated page by page, and
// each page that blocks keeps one thread.
//
// Returns once all notifications have returned. If `is_cancelled()`, it starts no further one, and returns at once.
void invalidate_in_parallel(int device, const std::vector<PageRange>& ranges, const std::function<bool()>& is_cancelled,
                            const ParallelInvalidationOptions& options = {});

}  // namespace dcfs::fuse
