#pragma once

#include "cluster/cluster_client.h"

namespace dcfs::storage {

// Whenever a grace period begins, makes the buffers resident that a server with `drive_count` drives needs for the
// rebuild, so that their page faults do not stall its data threads. Never returns.
Task<> preallocate_rebuild_buffers(ClusterClient& cluster, size_t drive_count);

}  // namespace dcfs::storage
