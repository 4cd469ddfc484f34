#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "metadata/leader/tables/write_lease_table.h"

namespace dcfs::metadata {

// Chooses the shards of the inodes that are created in this shard's directories. One on another shard shares the load,
// but its creation and removal are two-phase commits, and its lookup is two calls.
class InodePlacer {
 public:
  InodePlacer(ShardId shard_id, const ClusterMap& map, const WriteLeaseTable& write_leases)
      : shard_id_(shard_id), map_(map), write_leases_(write_leases), last_position_(shard_id) {}

  // Siblings go to the shards in turn. An only child, other than the root's, stays with its parent.
  ShardId place_directory(const proto::Attributes& parent);
  // For a file that is created for writing. It stays with its directory, unless that has many concurrent writers.
  ShardId place_file(InodeId directory_id, SessionId session_id);
  void record_leased_file(InodeId directory_id, InodeId file_id);
  // Forgets the directories without recent activity.
  void trim();

 private:
  struct Directory {
    TimePoint last_creation_time;
    std::optional<uint32_t> position;  // In the rotation over the shards.
    bool has_new_subdirectory = false;
    std::map<SessionId, TimePoint> writer_times;  // When each of some sessions last created a file.
    std::vector<InodeId> leased_file_ids;         // Some of the files that may still have a write lease.
    TimePoint last_leased_file_time;
  };

  Directory& record_creation(InodeId directory_id);
  void erase_finished_writers(Directory& directory) const;
  ShardId choose_next_shard(Directory& directory);

  const ShardId shard_id_;
  const ClusterMap& map_;
  const WriteLeaseTable& write_leases_;
  uint32_t last_position_;
  std::unordered_map<InodeId, Directory> directories_;
};

}  // namespace dcfs::metadata
