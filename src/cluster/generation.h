#pragma once

#include <optional>

#include "cluster/cluster_map.h"
#include "common/hash.h"

// What the recovery of a Raft group means for the rest of the cluster. See docs/recovery.md.
namespace dcfs {

// Each generation of a Raft group owns this many terms, from a multiple of it.
inline constexpr uint64_t kTermsPerGeneration = uint64_t{1} << 30;

constexpr uint64_t get_first_term(uint64_t term) { return term - term % kTermsPerGeneration; }

// Returns nothing until `map` has the manager's record. An init of format version 1 drew no id, so the format id of its
// first drive serves, which all of its generations and backups share.
std::optional<uint64_t> find_lineage_id(const ClusterMap& map);
// Returns the lineage of a copy: a restore that finds no server of the original, and must not supersede it.
constexpr uint64_t get_copy_lineage_id(uint64_t original_lineage_id) { return mix_bits(original_lineage_id + 1); }
// True if `lineage_id` is `original_lineage_id`, or that of a copy of it, of a copy of that copy, and so on.
bool descends_from(uint64_t lineage_id, uint64_t original_lineage_id);
// True if the pieces of a drive that has `drive_lineage_id` belong to the cluster of `map`, or to its original.
bool shares_lineage(const ClusterMap& map, uint64_t drive_lineage_id);
// True if a leader of `shard` in `term` belongs to the latest generation that `map` knows of.
bool is_current_generation(const ClusterMap& map, ShardId shard, uint64_t term);
// Returns the highest first term of the generations that `map` has published, or 0 if there was no recovery.
uint64_t get_last_recovery_term(const ClusterMap& map);
// True from a recovery until fsck has run. No server deletes a piece meanwhile.
bool is_garbage_collection_off(const ClusterMap& map);
// Returns "the manager" or "metadata shard N".
std::string describe_raft_group(RaftGroupId raft_group);
// Says that `shard` awaits its repair, and what to do.
std::string describe_unfinished_recovery(ShardId shard);

}  // namespace dcfs
