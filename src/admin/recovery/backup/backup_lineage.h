#pragma once

#include "admin/recovery/backup/backup_file.h"
#include "admin/recovery/lineage/lineage_check.h"

namespace dcfs::recovery {

struct BackupLineage {
  std::optional<uint64_t> id;
  ReplicaLineages replicas;
};

// Returns an empty one if `backup` is null.
Result<BackupLineage> read_lineage(const BackupReader* backup);
// True if `path` is a file that a backup of the cluster of `map` must not replace: it has other contents than a backup,
// or is an intact one of another cluster, `dcfs init` or copy, or of the original of this rehearsal.
bool is_foreign_backup(const std::filesystem::path& path, const ClusterId& cluster_id, const ClusterMap& map);

}  // namespace dcfs::recovery
