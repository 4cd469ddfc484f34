#pragma once

#include "admin/recovery/cluster_survey.h"
#include "admin/recovery/import/remote_export.h"
#include "cluster/recovery/restore_marks.h"

// Writes and reads the RestoreMarks of a whole cluster's data drives.
namespace dcfs::recovery {

// Each returns once the drives of the servers that answer have stored the marks, or an error if none answers. The first
// two also fail unless those servers are a quorum of witnesses.
// The first stores the credentials as of `map_epoch`, which the servers would otherwise do up to a second later.
Task<Status> mark_credentials(ClusterClient& cluster, uint64_t map_epoch);
Task<Status> mark_eviction(ClusterClient& cluster, uint64_t client_id);
// `exports` has the manager and each shard, as of `map_epoch` or later.
Task<Status> mark_backup(ClusterClient& cluster, std::span<const RemoteExport> exports, uint64_t map_epoch);

// What all surveyed drives of one `dcfs init` show together.
struct SurveyedMarks {
  bool has_marks = false;
  bool are_drives_blank = false;  // None has served the cluster, so they show nothing of what followed the map.
  proto::RestoreMarks credentials;
  bool may_omit_revocations = false;  // Some that are later than the map may be only in the filter.
  std::set<uint64_t> evicted_client_ids;
  bool may_omit_evictions = false;
  // Both are of the latest backup.
  uint64_t backup_map_epoch = 0;
  std::map<ShardId, proto::LogPosition> backup_positions;
};

SurveyedMarks collect_marks(const DriveSurveys& drives, const ClusterMap& map);

}  // namespace dcfs::recovery
