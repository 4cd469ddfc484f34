#pragma once

#include "admin/recovery/repair/namespace_audit.h"

namespace dcfs::recovery {

// Returns the repairs that mark as partial each trash entry with a file whose pieces were deleted. `shards` has the
// export of each shard. It asks the drives about one stripe of each file in the trash, and keeps that in memory.
Task<Result<std::vector<Repair>>> find_purged_trash_entries(ClusterClient& cluster,
                                                            std::span<const RemoteExport> shards);

}  // namespace dcfs::recovery
