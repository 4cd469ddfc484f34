#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "kv/key_value_store.h"
#include "proto/manager_state.pb.h"

namespace dcfs::manager {

// Bounds one log entry, and so one epoch of the map.
inline constexpr int kMaxGroupsPerUpdate = 2048;

// The replicated state, in memory with its indexes. Every replica has one, so a new leader need not load anything.
class ManagerState {
 public:
  struct Server {
    const proto::ServerRecord* record = nullptr;
    proto::ServerState state;
    TimePoint state_time;         // When this replica applied or loaded `state`.
    std::vector<DriveId> drives;  // Including failed and replaced ones.
  };
  struct Drive {
    const proto::DriveRecord* record = nullptr;
    const Server* server = nullptr;
    proto::DriveState state;
    TimePoint state_time;
    std::vector<GroupId> groups;  // Sorted. Those that list it as a member, a former member or a destination.

    bool is_up() const { return record->state() == proto::UP; }
    bool is_on_probation() const { return state.is_on_probation() || server->state.is_on_probation(); }
    // True if it or its server is draining or removed.
    bool is_leaving() const { return std::max(record->mode(), server->record->mode()) >= proto::DRAINING; }
  };
  struct Group {
    const proto::GroupRecord* record = nullptr;
    proto::GroupState state;

    bool has_task() const { return record->task_destinations_size() > 0; }
  };
  using Listener = std::function<void(const proto::StateChange&)>;

  // Loads what `store` holds.
  explicit ManagerState(const KeyValueReader& store);

  // Ignores a change that does not follow the current epoch.
  void apply(const proto::StateChange& change, KeyValueTransaction& transaction);
  // `listener` runs at the end of each apply(). It may be empty.
  void set_listener(Listener listener) { listener_ = std::move(listener); }

  const ClusterMap& get_map() const { return map_; }
  const ClusterSettings& get_settings() const { return map_.get_settings(); }
  const proto::ClusterState& get_cluster() const { return cluster_; }
  const std::deque<proto::ListEvents::Event>& get_events() const { return events_; }
  const std::map<ServerId, Server>& get_servers() const { return servers_; }
  const Server* find_server(ServerId id) const;

  // Drive and group ids are dense, from 1 to the count.
  DriveId get_drive_count() const { return drives_.size(); }
  const Drive& get_drive(DriveId id) const { return drives_[id - 1]; }
  GroupId get_group_count() const { return groups_.size(); }
  const Group& get_group(GroupId id) const { return groups_[id - 1]; }

 private:
  void install(const proto::StateChange& change);
  void index_group(const proto::GroupRecord& record);

  ClusterMap map_;
  proto::ClusterState cluster_;
  std::map<ServerId, Server> servers_;
  std::vector<Drive> drives_;
  std::deque<Group> groups_;
  std::deque<proto::ListEvents::Event> events_;
  Listener listener_;
};

// Returns the members, former members and destinations of `group`, sorted and distinct.
std::vector<DriveId> list_group_drives(const proto::GroupRecord& group);
// Returns the slot's first unlisted holder, or its member if it has none.
DriveId get_original_member(const ManagerState::Group& group, uint32_t slot);
// True if the group's last task could not complete a stripe that is, or may be, referenced.
bool has_incomplete_stripes(const proto::GroupState& group);
// A failed drive can return with its pieces, so an unlisted `holder` is needed while a stripe may depend on them.
bool is_unneeded_failed_holder(const ManagerState& state, const proto::GroupState& group,
                               const proto::SlotAssignment& holder);

// Builds the change that takes a state to its next epoch. Readers of the state see nothing of it until it is
// applied, so each record may be put only once per update.
class StateUpdate {
 public:
  explicit StateUpdate(const ManagerState& state);

  uint64_t get_epoch() const { return change_.cluster().epoch(); }
  bool is_empty() const { return is_empty_; }
  // True once more groups would make the log entry, and the time to apply it, too large.
  bool is_full() const;
  const proto::StateChange& get_change() const { return change_; }
  // Returns the log entry, which omits the fields above the cluster's feature level.
  std::string serialize_command() const;

  proto::ClusterState& edit_cluster();
  void put_server(proto::ServerRecord record);
  void put_server_state(const proto::ServerState& state);
  DriveId allocate_drive_id() { return ++last_drive_id_; }
  void put_drive(proto::DriveRecord record, const proto::DriveState& state);
  GroupId allocate_group_id() { return ++last_group_id_; }
  bool has_group(GroupId group) const { return group_ids_.contains(group); }
  void put_group(proto::GroupRecord record, proto::GroupState state);
  void put_raft_group(proto::RaftGroupRecord record);
  void put_credential(proto::CredentialRecord record);
  void put_setting(const std::string& key, const std::string& value);
  void put_feature_level(FeatureLevel level);
  void add_event(std::string description);

 private:
  proto::MapDelta& edit_map();

  proto::StateChange change_;
  std::set<GroupId> group_ids_;
  DriveId last_drive_id_;
  GroupId last_group_id_;
  bool is_empty_ = true;
};

}  // namespace dcfs::manager
