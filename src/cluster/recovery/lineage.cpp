#include "cluster/recovery/lineage.h"

#include <algorithm>

#include "common/hash.h"
#include "runtime/async/executor.h"

namespace dcfs {
namespace {

constexpr uint64_t kInheritedBits = UINT32_MAX;

std::optional<uint64_t> find_first_format_id(const ClusterMap& map) {
  const proto::DriveRecord* first_drive = map.get_drives().find(1);
  return first_drive == nullptr ? std::nullopt : std::optional(first_drive->format_id());
}

// A stored copy that lists no ancestor has a hash of the id of its original.
bool is_derived_id(uint64_t id, uint64_t original_id) {
  // Each copy takes a recovery, and the ids of stripes last for about that many.
  constexpr int kMaxCopyDepth = 1000;
  for (int depth = 0; depth < kMaxCopyDepth && original_id != id; ++depth) original_id = mix_bits(original_id + 1);
  return original_id == id;
}

bool have_same_inherited_bits(uint64_t left_id, uint64_t right_id) {
  return ((left_id ^ right_id) & kInheritedBits) == 0;
}

}  // namespace

bool Lineage::descends_from(uint64_t original_id) const {
  return is_derived_id(id, original_id) || std::ranges::any_of(ancestor_ids, [&](uint64_t ancestor_id) {
           return is_derived_id(ancestor_id, original_id);
         });
}

bool Lineage::shares_init_with(uint64_t other_id) const {
  return have_same_inherited_bits(id, other_id) || descends_from(other_id) || is_derived_id(other_id, id);
}

bool Lineage::is_known_ancestor_of(uint64_t other_id) const {
  return is_derived_id(other_id, id) || (ancestor_ids.empty() && have_same_inherited_bits(id, other_id));
}

uint32_t get_init_id(uint64_t lineage_id) { return lineage_id & kInheritedBits; }

std::optional<uint64_t> find_lineage_id(const ClusterMap& map) {
  const proto::RaftGroupRecord* manager = map.get_raft_groups().find(kManagerRaftGroup);
  if (manager == nullptr) return std::nullopt;
  if (manager->generation().lineage_id() != 0) return manager->generation().lineage_id();
  return find_first_format_id(map);
}

Lineage get_lineage(const ClusterMap& map) {
  const std::optional<uint64_t> id = find_lineage_id(map);
  if (!id) return {};
  Lineage lineage = get_lineage(map.get_raft_groups().find(kManagerRaftGroup)->generation());
  lineage.id = *id;
  return lineage;
}

Lineage get_lineage(const proto::RaftGeneration& generation) {
  const auto& ancestor_ids = generation.ancestor_lineage_ids();
  return {generation.lineage_id(), {ancestor_ids.begin(), ancestor_ids.end()}, generation.is_rehearsal()};
}

void set_lineage(const Lineage& lineage, proto::RaftGeneration& generation) {
  generation.set_lineage_id(lineage.id);
  generation.mutable_ancestor_lineage_ids()->Assign(lineage.ancestor_ids.begin(), lineage.ancestor_ids.end());
  generation.set_is_rehearsal(lineage.is_rehearsal);
}

Lineage make_copy_lineage(const Lineage& original, bool is_rehearsal) {
  Lineage copy{original.id, original.ancestor_ids, is_rehearsal};
  copy.ancestor_ids.insert(original.id);
  while (copy.ancestor_ids.contains(copy.id)) copy.id ^= get_random()() & ~kInheritedBits;
  return copy;
}

bool shares_lineage(const ClusterMap& map, uint64_t drive_lineage_id) {
  if (!find_lineage_id(map)) return false;
  // Format version 1 marked no drive. Only its inits have the lineage that this stands for.
  if (drive_lineage_id == 0) drive_lineage_id = find_first_format_id(map).value_or(0);
  return get_lineage(map).descends_from(drive_lineage_id);
}

}  // namespace dcfs
