#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Starts the leader's background work: closing absent sessions and old stripe id ranges, trimming the lease table,
// purging orphans, and having the storage servers delete unreferenced stripes.
void start_maintenance(Leadership& leadership);

}  // namespace dcfs::metadata
