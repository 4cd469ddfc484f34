#include "cluster/generation.h"

#include <algorithm>

namespace dcfs {
namespace {

std::optional<uint64_t> find_first_format_id(const ClusterMap& map) {
  const proto::DriveRecord* first_drive = map.get_drives().find(1);
  return first_drive == nullptr ? std::nullopt : std::optional(first_drive->format_id());
}

}  // namespace

std::optional<uint64_t> find_lineage_id(const ClusterMap& map) {
  const proto::RaftGroupRecord* manager = map.get_raft_groups().find(kManagerRaftGroup);
  if (manager == nullptr) return std::nullopt;
  if (manager->generation().lineage_id() != 0) return manager->generation().lineage_id();
  return find_first_format_id(map);
}

bool descends_from(uint64_t lineage_id, uint64_t original_lineage_id) {
  // Each copy takes a recovery, and the ids last for about that many.
  constexpr int kMaxCopyDepth = 1000;
  for (int depth = 0; depth < kMaxCopyDepth && original_lineage_id != lineage_id; ++depth)
    original_lineage_id = get_copy_lineage_id(original_lineage_id);
  return original_lineage_id == lineage_id;
}

bool shares_lineage(const ClusterMap& map, uint64_t drive_lineage_id) {
  const std::optional<uint64_t> lineage_id = find_lineage_id(map);
  if (!lineage_id) return false;
  // Format version 1 marked no drive. Only its inits have the lineage that this stands for.
  if (drive_lineage_id == 0) drive_lineage_id = find_first_format_id(map).value_or(0);
  return descends_from(*lineage_id, drive_lineage_id);
}

bool is_current_generation(const ClusterMap& map, ShardId shard, uint64_t term) {
  return get_first_term(term) == map.get_latest_first_term(get_raft_group_of_shard(shard));
}

uint64_t get_last_recovery_term(const ClusterMap& map) {
  uint64_t first_term = 0;
  for (const auto& [id, record] : map.get_raft_groups().get_records())
    first_term = std::max(first_term, record.generation().first_term());
  return first_term;
}

bool is_garbage_collection_off(const ClusterMap& map) {
  return !map.get_unpublished_first_terms().empty() ||
         std::ranges::any_of(map.get_raft_groups().get_records(), [](const auto& entry) {
           return entry.second.awaits_check() || !entry.second.diverged_server_ids().empty();
         });
}

std::string describe_raft_group(RaftGroupId raft_group) {
  if (raft_group == kManagerRaftGroup) return "the manager";
  return fmt::format("metadata shard {}", get_shard_of_raft_group(raft_group));
}

std::string describe_unfinished_recovery(ShardId shard) {
  return fmt::format(
      "the recovery of metadata shard {} is unfinished, so it serves no client: unless the command is "
      "still running, run `dcfs metadata recover-quorum`",
      shard);
}

}  // namespace dcfs
