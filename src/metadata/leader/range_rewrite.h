#pragma once

#include "metadata/leader/compaction_policy.h"
#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Rewrites those segments of the file that overlap `range` and that the policy selects. It takes no write lease, so
// writers go on meanwhile. A segment that fails does not stop the others, and the first failure is returned.
Task<Status> compact_range(Leadership& leadership, InodeId inode_id, Range range);

}  // namespace dcfs::metadata
