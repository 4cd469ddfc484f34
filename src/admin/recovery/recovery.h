#pragma once

#include <filesystem>
#include <set>

#include "admin/recovery/repair/namespace_repair.h"

namespace dcfs::recovery {

// What the operator states that the servers are. Both kinds of copy get a new, random lineage.
enum class RecoveryTarget {
  kSameCluster,
  kRehearsal,  // A copy beside the backup's cluster. It calls none of that cluster's servers, and none joins it.
  kMove,       // A copy that replaces the backup's cluster, whose servers may join it.
};

struct RecoveryOptions {
  std::vector<Address> servers;  // From the configuration, in its order.
  ClusterId cluster_id;
  std::optional<std::filesystem::path> backup_path;
  RecoveryTarget target = RecoveryTarget::kSameCluster;  // A copy requires `backup_path`.
  bool trusts_backup = false;                            // Restores although drives have pieces of another lineage.
  bool is_dry_run = false;                               // Only reports the plan.
  bool discards_lost_shards = false;     // Bootstraps a shard empty if it has neither a replica nor a backup.
  bool is_forced = false;                // The operator states that the silent servers do not run behind a partition.
  bool accepts_former_member = false;    // Without a backup, the source may have left its shard or precede a backup.
  std::set<ShardId> shards_from_backup;  // The backup replaces even newer replicas of these.
  Reporter report;
};

// Bootstraps every Raft group that has lost its quorum anew, from its most advanced survivor or from the backup,
// repairs the namespace, and leaves garbage collection off. It can be interrupted and run again. Returns kAlreadyExists
// if there is nothing to recover, except in the dry run of a restore. Requires the administrator role.
// docs/design/recovery.md describes the steps.
Task<Status> recover_metadata(ClusterClient& cluster, RecoveryOptions options);

}  // namespace dcfs::recovery
