#pragma once

#include <filesystem>

#include "admin/recovery/namespace_repair.h"

namespace dcfs::recovery {

struct RecoveryOptions {
  std::vector<Address> servers;  // From the configuration, in its order.
  ClusterId cluster_id;
  std::optional<std::filesystem::path> backup_path;
  bool is_dry_run = false;            // Only reports the plan.
  bool discards_lost_shards = false;  // Founds a shard empty if it has neither a replica nor a backup.
  bool is_forced = false;             // The operator states that the silent servers do not run behind a partition.
  Reporter report;
};

// Founds every Raft group that has lost its quorum anew, from its most advanced survivor or from the backup, repairs
// the namespace, and leaves garbage collection off. It can be interrupted and run again. Returns kAlreadyExists if
// there is nothing to recover. Requires the administrator role. docs/recovery.md describes the steps.
Task<Status> recover_metadata(ClusterClient& cluster, RecoveryOptions options);

}  // namespace dcfs::recovery
