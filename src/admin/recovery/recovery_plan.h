#pragma once

#include "admin/recovery/backup/backup_file.h"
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
// Returns kNotFound if the most advanced survivor of a shard is not among its members in `map`.
Status check_survivor_is_member(const ClusterSurvey& survey, const ClusterMap& map, RaftGroupId raft_group);
// True if the group has a leader in the generation of a backup's `position`, whose log lacks that entry.
bool lacks_backup_position(const ClusterSurvey& survey, RaftGroupId raft_group, const proto::LogPosition& position);
// Returns new replicas on reachable servers in distinct failure domains, within the rack limit if possible. The
// manager's go to the first servers of the survey, because clients and servers look for it among their seeds.
std::vector<proto::RaftMember> choose_members(const ClusterSurvey& survey, const ClusterMap& map,
                                              const ClusterSettings& settings, RaftGroupId raft_group);
// Returns a term above every term, log index, epoch and version that an earlier generation can have used.
uint64_t choose_first_term(const ClusterSurvey& survey, const DriveSurveys& drives, const BackupReader* backup);
// Returns the highest id floor of any Raft group's generation that a drive has stored.
uint64_t find_max_id_floor(const DriveSurveys& drives);
// Returns the highest inode or stripe counter of `shard` that a drive or an earlier recovery shows.
uint64_t find_last_counter(const ClusterSurvey& survey, const DriveSurveys& drives, ShardId shard);
// Returns the number of Raft groups that the drives' stripe ids imply, without the servers of another `dcfs init` than
// `map`.
uint32_t count_raft_groups(const DriveSurveys& drives, const ClusterMap& map);

}  // namespace dcfs::recovery
