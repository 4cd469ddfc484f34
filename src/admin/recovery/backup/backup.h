#pragma once

#include <filesystem>

#include "cluster/cluster_client.h"

namespace dcfs::recovery {

struct BackupSummary {
  uint32_t shard_count = 0;
  uint64_t record_count = 0;
  uint64_t byte_count = 0;
};

// Writes the state of the manager and of every shard, as of one instant, to `path`. Clients may keep working.
// Until the next backup, compaction frees no stripe that this one refers to. Requires the administrator role.
// While a recovery is unchecked, or may have superseded the metadata, the previous backup keeps its pins and its file:
// if `path` exists, this writes `path`.unchecked and returns an error.
Task<Result<BackupSummary>> back_up_metadata(ClusterClient& cluster, ClusterId cluster_id, std::filesystem::path path);
// Frees the stripes that only the latest backup refers to, and pins no more of them.
Task<Status> release_backup(ClusterClient& cluster);

// Returns the file that a backup to `path` replaces: the target, if `path` is a symbolic link.
std::filesystem::path resolve_backup_path(std::filesystem::path path);

}  // namespace dcfs::recovery
