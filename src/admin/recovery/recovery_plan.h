#pragma once

#include "admin/recovery/backup_file.h"
#include "admin/recovery/cluster_survey.h"

namespace dcfs::recovery {

// Where the state of a lost Raft group comes from.
struct StateSource {
  enum class Kind { kSurvivor, kBackup, kNone };

  Kind kind = Kind::kNone;
  Address survivor_address;
  proto::LogPosition position;
  std::string description;  // With what may be lost.
};

// Returns the most advanced of the group's survivors and of `backup`, which may be null. Returns an error if that
// leaves nothing and a backup could help.
Result<StateSource> choose_source(const ClusterSurvey& survey, const BackupReader* backup, RaftGroupId raft_group);
// Returns new replicas on reachable servers in distinct failure domains. The manager's go to the first servers of the
// survey, because clients and servers look for it among their seeds.
std::vector<proto::RaftMember> choose_members(const ClusterSurvey& survey, const ClusterMap& map,
                                              RaftGroupId raft_group);
// Returns a term above every term, log index, epoch and version that an earlier generation can have used.
uint64_t choose_first_term(const ClusterSurvey& survey, const DriveSurveys& drives, const BackupReader* backup);
// Returns the highest id floor of any Raft group's generation that a drive has stored.
uint64_t find_max_id_floor(const DriveSurveys& drives);
// Returns the highest inode or stripe counter of `shard` that a drive or an earlier recovery shows.
uint64_t find_last_counter(const ClusterSurvey& survey, const DriveSurveys& drives, ShardId shard);
// True if a server of the survey belongs to the cluster of `map`: it has a replica, or both its address and a drive in
// `map`. Drives at other addresses may be copies. Without any drive of `map`, a newer server with pieces counts too.
bool has_original_server(const ClusterSurvey& survey, const DriveSurveys& drives, const ClusterMap& map);
// Returns the lineage of the new generations: that of `map` or, with `is_copy`, of its copy, unless the servers or the
// drives have since served a later copy.
uint64_t choose_lineage_id(const DriveSurveys& drives, const ClusterMap& map,
                           std::optional<uint64_t> surveyed_lineage_id, bool is_copy);
// Returns the number of Raft groups that the drives' stripe ids imply.
uint32_t count_raft_groups(const DriveSurveys& drives);

}  // namespace dcfs::recovery
