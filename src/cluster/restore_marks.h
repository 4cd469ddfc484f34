#pragma once

#include <optional>

#include "cluster/cluster_map.h"
#include "proto/recovery.pb.h"

// The facts that data drives keep for a recovery whose source precedes them. See docs/recovery.md.
namespace dcfs {

inline constexpr int kMaxMarkedEvictionCount = 24;
// For one drive. The servers divide a larger number of shards among them.
inline constexpr int kMaxMarkedShardCount = 12;

// Returns empty marks for the cluster of `map`.
proto::RestoreMarks make_restore_marks(const ClusterMap& map);
// Returns marks with the credentials of `map` whose records are later than `since_epoch`.
proto::RestoreMarks make_credential_marks(const ClusterMap& map, uint64_t since_epoch = 0);
// Adds `update` to `marks`, which it first clears if they are of another `dcfs init`. If both are within the limits
// above, so is the result.
void merge_restore_marks(const proto::RestoreMarks& update, proto::RestoreMarks& marks);

// For a credential that is valid at `map_epoch`: true if `marks` show that it was revoked. If 7 or more team
// credentials were revoked since, a Bloom filter of all revocations decides, which can also be true for a valid one.
bool is_revoked_after(const proto::RestoreMarks& marks, uint64_t credential_id, uint64_t map_epoch);
// Returns nothing if `marks` have no backup of `shard`.
std::optional<proto::LogPosition> find_backup_position(const proto::RestoreMarks& marks, ShardId shard);

}  // namespace dcfs
