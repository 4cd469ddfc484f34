#pragma once

#include "cluster/map/cluster_map.h"
#include "cluster/recovery/lineage.h"

// What the recovery of a Raft group means for the rest of the cluster. See docs/design/recovery.md.
namespace dcfs {

// Each generation of a Raft group owns this many terms, from a multiple of it.
inline constexpr uint64_t kTermsPerGeneration = uint64_t{1} << 30;

constexpr uint64_t get_first_term(uint64_t term) { return term - term % kTermsPerGeneration; }

// True if a leader of `shard` in `term` belongs to the latest generation that `map` knows of.
bool is_current_generation(const ClusterMap& map, ShardId shard, uint64_t term);
// Returns the highest first term of the generations that `map` has published, or 0 if there was no recovery.
uint64_t get_last_recovery_term(const ClusterMap& map);
// True from a recovery until fsck has run.
bool has_unchecked_recovery(const ClusterMap& map);
// True from a recovery until fsck has run. No server deletes a piece meanwhile.
bool is_garbage_collection_off(const ClusterMap& map);
// Returns "the manager" or "metadata shard N".
std::string describe_raft_group(RaftGroupId raft_group);
// Says that `shard` awaits its repair, and what to do.
std::string describe_unfinished_recovery(ShardId shard);

}  // namespace dcfs
