#include "cluster/recovery/generation.h"

#include <algorithm>

namespace dcfs {

bool is_current_generation(const ClusterMap& map, ShardId shard, uint64_t term) {
  return get_first_term(term) == map.get_latest_first_term(get_raft_group_of_shard(shard));
}

uint64_t get_last_recovery_term(const ClusterMap& map) {
  uint64_t first_term = 0;
  for (const auto& [id, record] : map.get_raft_groups().get_records())
    first_term = std::max(first_term, record.generation().first_term());
  return first_term;
}

bool has_unchecked_recovery(const ClusterMap& map) {
  return !map.get_unpublished_first_terms().empty() ||
         std::ranges::any_of(map.get_raft_groups().get_records(),
                             [](const auto& entry) { return entry.second.awaits_check(); });
}

bool is_garbage_collection_off(const ClusterMap& map) {
  return has_unchecked_recovery(map) || std::ranges::any_of(map.get_raft_groups().get_records(), [](const auto& entry) {
           return !entry.second.diverged_server_ids().empty();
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
