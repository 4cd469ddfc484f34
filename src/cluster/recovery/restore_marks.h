#pragma once

#include <optional>

#include "cluster/map/cluster_map.h"
#include "proto/recovery.pb.h"

// The facts that data drives keep for a recovery whose source precedes them. See docs/operator/recovery.md.
namespace dcfs {

inline constexpr int kMaxMarkedEvictionCount = 24;
// For one drive. The servers divide a larger number of shards among them.
inline constexpr int kMaxMarkedShardCount = 12;

// Returns empty marks for the cluster of `map`.
proto::RestoreMarks make_restore_marks(const ClusterMap& map);
// Returns marks with the credentials of `map` whose records are later than `since_epoch`.
proto::RestoreMarks make_credential_marks(const ClusterMap& map, uint64_t since_epoch = 0);
// Adds `update` to `marks`, which it first clears if they are of another `dcfs init`. If both are within the limits
// above, so is the result, except for `revoked_key_history`.
void merge_restore_marks(const proto::RestoreMarks& update, proto::RestoreMarks& marks);
// Drops the oldest keys of `revoked_key_history` until `marks` have at most `max_size` bytes, or it is empty.
void trim_revocation_history(proto::RestoreMarks& marks, size_t max_size);

// For a credential that is valid at `map_epoch`: true if `marks` name it as revoked.
bool is_revoked_after(const proto::RestoreMarks& marks, uint64_t credential_id, uint64_t map_epoch);
// True if `marks` name each revocation of a team credential between `map` and their `credential_epoch`. They must be of
// one drive, because the histories of two can have a gap between them.
bool names_all_revocations(const proto::RestoreMarks& marks, const ClusterMap& map);
// True for each revoked team credential, but also for some valid ones.
bool is_in_revocation_filter(const proto::RestoreMarks& marks, uint64_t credential_id);
// Returns nothing if `marks` have no backup of `shard`.
std::optional<proto::LogPosition> find_backup_position(const proto::RestoreMarks& marks, ShardId shard);

}  // namespace dcfs
