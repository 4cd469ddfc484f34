#pragma once

#include <map>

#include "cluster/files/volumes.h"

namespace dcfs {

using UsageByUser = std::map<uint32_t, proto::Usage>;

// Returns the committed usage of `inode_id` and of everything below it. A file with several links counts once. The
// usage of a volume comes from its counters, and any other tree is walked by all shards in parallel.
Task<Result<UsageByUser>> measure_usage(ClusterClient& cluster, InodeId inode_id);

// Fills the `users` of each volume, unless a shard does not answer within `timeout`.
Task<> add_user_usages(ClusterClient& cluster, proto::ListVolumes::Response& volumes, Duration timeout);

proto::Usage sum_usage(const UsageByUser& usages);

}  // namespace dcfs
