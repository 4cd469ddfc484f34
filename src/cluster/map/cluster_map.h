#pragma once

#include <map>
#include <string>

#include "cluster/map/group_mirror.h"
#include "cluster/map/settings.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace dcfs {

// Records by id, with an index by epoch for deltas.
template <typename Id, typename Record>
class RecordTable {
 public:
  const std::map<Id, Record>& get_records() const { return records_; }

  const Record* find(const Id& id) const {
    const auto position = records_.find(id);
    return position == records_.end() ? nullptr : &position->second;
  }

  void put(const Id& id, const Record& record) {
    Record& stored = records_[id];
    by_epoch_.erase({stored.epoch(), id});
    stored = record;
    by_epoch_[{record.epoch(), id}] = &stored;
  }

  // Applies `edit`, which must keep the epoch, to each record whose epoch is below `epoch`.
  void edit_older_records(uint64_t epoch, const auto& edit) {
    for (auto& [id, record] : records_) {
      if (record.epoch() < epoch) edit(record);
    }
  }

  // Visits the records whose epoch is above `epoch`, oldest first, until `visitor` returns false.
  void visit_changes(uint64_t epoch, const auto& visitor) const {
    for (auto position = by_epoch_.lower_bound({epoch + 1, Id{}}); position != by_epoch_.end(); ++position) {
      if (!visitor(*position->second)) return;
    }
  }

 private:
  std::map<Id, Record> records_;
  std::map<std::pair<uint64_t, Id>, const Record*> by_epoch_;
};

using FirstTerms = std::map<RaftGroupId, uint64_t>;

// Brings a replica of a map up to date. The replica may belong to another thread, and shares the group table's memory.
struct ReplicaUpdate {
  proto::MapDelta delta;  // Without the groups.
  GroupMirror::Snapshot groups;
  FirstTerms unpublished_first_terms;
};

// One copy of the cluster map. Pointers to records stay valid, but their contents change with each apply().
// Records that a recovered manager does not have remain too, but are out of use, and no delta includes them.
class ClusterMap {
 public:
  ClusterMap() = default;
  ClusterMap(const ClusterMap&) = delete;
  ClusterMap& operator=(const ClusterMap&) = delete;

  // 0 until the first delta.
  uint64_t get_epoch() const { return epoch_; }
  const ClusterSettings& get_settings() const { return settings_; }
  FeatureLevel get_feature_level() const { return {static_cast<uint32_t>(settings_.feature_level)}; }
  bool has_feature(Feature feature) const { return get_feature_level().has_feature(feature); }

  const RecordTable<ServerId, proto::ServerRecord>& get_servers() const { return servers_; }
  const RecordTable<DriveId, proto::DriveRecord>& get_drives() const { return drives_; }
  const GroupMirror& get_groups() const { return groups_; }
  const RecordTable<RaftGroupId, proto::RaftGroupRecord>& get_raft_groups() const { return raft_groups_; }
  const RecordTable<std::string, proto::SettingRecord>& get_setting_records() const { return setting_records_; }
  const RecordTable<uint64_t, proto::CredentialRecord>& get_credentials() const { return credentials_; }

  // The usable shards are 0 to this count - 1. A shard counts once it has had a leader.
  uint32_t get_shard_count() const;
  // Returns null for an unknown drive.
  const proto::ServerRecord* find_server_of_drive(DriveId drive) const;
  bool is_drive_up(DriveId drive) const;
  // True if clients may put new stripes in `group`.
  bool is_group_writable(const proto::GroupRecord& group) const;

  // Records that `raft_group` has a generation which begins at `first_term`. Returns false if that was already known.
  bool add_generation(RaftGroupId raft_group, uint64_t first_term);
  // Returns the first term of the latest generation that is in the map or was added.
  uint64_t get_latest_first_term(RaftGroupId raft_group) const;
  // Returns the first term of the latest generation that is in the map.
  uint64_t get_published_first_term(RaftGroupId raft_group) const;
  // The added generations that the map does not show yet.
  const FirstTerms& get_unpublished_first_terms() const { return unpublished_first_terms_; }
  // True if the map comes from a generation of the manager that has been replaced.
  bool is_superseded() const { return unpublished_first_terms_.contains(kManagerRaftGroup); }

  // Stores the records of `delta` and advances to its epoch. Each record must carry its own epoch, and
  // `packed_groups` must have passed GroupMirror::validate().
  void apply(const proto::MapDelta& delta);
  // Returns the changes after `since_epoch`, split at an epoch boundary if there are too many for one message.
  proto::MapDelta make_delta(uint64_t since_epoch) const;
  // Returns a delta since epoch 0 with only the chunks of the last `group_count` groups. See GroupMirror.
  proto::MapDelta make_partial_delta(GroupId group_count) const;
  // Returns the groups with ids in [first_id, end_id), for add_group_chunks() of a partial map.
  std::string pack_groups(GroupId first_id, GroupId end_id) const;
  void add_group_chunks(GroupId first_id, GroupId end_id, std::string_view packed_groups) {
    groups_.add_chunks(first_id, end_id, packed_groups);
  }

  // A map that takes these updates takes them all from one map, and takes no deltas.
  void apply(ReplicaUpdate update);
  ReplicaUpdate make_replica_update(uint64_t since_epoch) const;

 private:
  uint64_t skip_older_generations(uint64_t since_epoch) const { return std::max(since_epoch + 1, first_epoch_) - 1; }
  void retire_older_records();
  void put_setting(const proto::SettingRecord& record);
  // Adds the records between the two epochs of `delta`, except for the groups.
  void add_small_tables(proto::MapDelta& delta) const;

  uint64_t epoch_ = 0;
  uint64_t first_epoch_ = 0;  // Of the manager's generation. Older records are left from an earlier one.
  FirstTerms unpublished_first_terms_;
  ClusterSettings settings_;
  RecordTable<ServerId, proto::ServerRecord> servers_;
  RecordTable<DriveId, proto::DriveRecord> drives_;
  GroupMirror groups_;
  RecordTable<RaftGroupId, proto::RaftGroupRecord> raft_groups_;
  RecordTable<std::string, proto::SettingRecord> setting_records_;
  RecordTable<uint64_t, proto::CredentialRecord> credentials_;
};

// Returns a number that is equal for exactly the servers of one failure domain.
uint64_t get_failure_domain(const proto::ServerRecord& server);

// Returns the name that every message gives a drive: its index, its server and its path.
std::string describe_drive(ServerId server, uint32_t index, std::string_view path);
std::string describe_drive(const proto::DriveRecord& drive);
std::string describe_drive(const ClusterMap& map, DriveId drive);

// Returns a phrase that completes "the server is".
std::string_view describe_mode(proto::ServiceMode mode);

}  // namespace dcfs
