#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Starts the tasks that rewrite wasteful file ranges and stripes of an obsolete width. They keep no state outside the
// store, so the next leader continues their work.
void start_compaction(Leadership& leadership);

// Makes the queued files skip their quiet period. Returns true if any is queued whose last pass did not fail.
bool expedite_compaction(Leadership& leadership);

}  // namespace dcfs::metadata
