#pragma once

#include <optional>
#include <set>

#include "cluster/map/cluster_map.h"

namespace dcfs {

// The identity of a file system. Each `dcfs init` and each copy has its own. See docs/design/recovery.md.
struct Lineage {
  uint64_t id = 0;
  std::set<uint64_t> ancestor_ids;
  bool is_rehearsal = false;

  // True if it is `original_id`, or a copy of it, of a copy of that copy, and so on.
  bool descends_from(uint64_t original_id) const;
  // True if `other_id` is an ancestor, or a copy of this lineage or of an ancestor.
  bool shares_init_with(uint64_t other_id) const;
  // True if the ids alone show that `other_id` descends from this lineage.
  bool is_known_ancestor_of(uint64_t other_id) const;
};

// Returns the bits of `lineage_id` that all copies of one `dcfs init` share.
uint32_t get_init_id(uint64_t lineage_id);
// Returns nothing until `map` has the manager's record. An init of format version 1 drew no id, so the format id of its
// first drive serves, which all of its generations and backups share.
std::optional<uint64_t> find_lineage_id(const ClusterMap& map);
// Its id is 0 where find_lineage_id() returns nothing.
Lineage get_lineage(const ClusterMap& map);
Lineage get_lineage(const proto::RaftGeneration& generation);
void set_lineage(const Lineage& lineage, proto::RaftGeneration& generation);
// Draws the upper 32 bits of the id. The others are those of `original`, because a drive stores no ancestors.
Lineage make_copy_lineage(const Lineage& original, bool is_rehearsal);
// True if the pieces of a drive that has `drive_lineage_id` belong to the cluster of `map`, or to an ancestor.
bool shares_lineage(const ClusterMap& map, uint64_t drive_lineage_id);

}  // namespace dcfs
