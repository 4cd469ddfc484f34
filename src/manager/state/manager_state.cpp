#include "manager/state/manager_state.h"

#include <algorithm>

#include "cluster/command_fields.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

constexpr uint64_t kMaxEventCount = 1000;

// A key is one of these bytes, followed by the record's id in hexadecimal or by the setting's key.
enum class Table : char {
  kCluster = 'c',
  kServerRecord = 'S',
  kServerState = 's',
  kDriveRecord = 'D',
  kDriveState = 'd',
  kGroupRecord = 'G',
  kGroupState = 'g',
  kRaftGroup = 'R',
  kSetting = 'T',
  kCredential = 'K',
  kEvent = 'e',
};

std::string make_key(Table table, uint64_t id) { return fmt::format("{}{:016x}", static_cast<char>(table), id); }

// The format version is the feature level of the last change. A state of a lower one needs no conversion.
void check_format_version(const proto::ClusterState& cluster) {
  if (cluster.format_version() <= kMaxFeatureLevel.number) return;
  fail_check(fmt::format("the manager's state has format_version {}, but this program supports at most {}",
                         cluster.format_version(), kMaxFeatureLevel.number));
}

template <typename Record>
void load_table(const KeyValueReader& store, Table table, google::protobuf::RepeatedPtrField<Record>* records) {
  const char prefix = static_cast<char>(table);
  store.scan(std::string(1, prefix), std::string(1, prefix + 1), [&](std::string_view, std::string_view value) {
    DCFS_CHECK(records->Add()->ParseFromArray(value.data(), value.size()));
    return true;
  });
}

void store_change(const proto::StateChange& change, KeyValueTransaction& transaction) {
  const auto store_table = [&](Table table, const auto& records) {
    for (const auto& record : records) transaction.put(make_key(table, record.id()), record.SerializeAsString());
  };
  transaction.put(make_key(Table::kCluster, 0), change.cluster().SerializeAsString());
  store_table(Table::kServerRecord, change.map().servers());
  store_table(Table::kServerState, change.servers());
  store_table(Table::kDriveRecord, change.map().drives());
  store_table(Table::kDriveState, change.drives());
  store_table(Table::kGroupRecord, change.map().groups());
  store_table(Table::kGroupState, change.groups());
  store_table(Table::kRaftGroup, change.map().raft_groups());
  store_table(Table::kCredential, change.map().credentials());
  for (const proto::SettingRecord& setting : change.map().settings()) {
    transaction.put(static_cast<char>(Table::kSetting) + setting.key(), setting.SerializeAsString());
  }
  for (const proto::ListEvents::Event& event : change.events()) {
    transaction.put(make_key(Table::kEvent, event.sequence()), event.SerializeAsString());
    if (event.sequence() > kMaxEventCount)
      transaction.erase(make_key(Table::kEvent, event.sequence() - kMaxEventCount));
  }
}

}  // namespace

ManagerState::ManagerState(const KeyValueReader& store) {
  const std::optional<std::string> cluster = store.get(make_key(Table::kCluster, 0));
  if (!cluster) return;
  proto::StateChange change;
  DCFS_CHECK(change.mutable_cluster()->ParseFromString(*cluster));
  check_format_version(change.cluster());
  proto::MapDelta& map = *change.mutable_map();
  map.set_epoch(change.cluster().epoch());
  load_table(store, Table::kServerRecord, map.mutable_servers());
  load_table(store, Table::kServerState, change.mutable_servers());
  load_table(store, Table::kDriveRecord, map.mutable_drives());
  load_table(store, Table::kDriveState, change.mutable_drives());
  load_table(store, Table::kGroupRecord, map.mutable_groups());
  load_table(store, Table::kGroupState, change.mutable_groups());
  load_table(store, Table::kRaftGroup, map.mutable_raft_groups());
  load_table(store, Table::kSetting, map.mutable_settings());
  load_table(store, Table::kCredential, map.mutable_credentials());
  load_table(store, Table::kEvent, change.mutable_events());
  install(change);
}

void ManagerState::apply(const proto::StateChange& change, KeyValueTransaction& transaction) {
  check_format_version(change.cluster());
  if (change.map().since_epoch() != map_.get_epoch()) return;
  store_change(change, transaction);
  install(change);
  if (listener_) listener_(change);
}

const ManagerState::Server* ManagerState::find_server(ServerId id) const {
  const auto position = servers_.find(id);
  return position == servers_.end() ? nullptr : &position->second;
}

void ManagerState::install(const proto::StateChange& change) {
  for (const proto::DriveRecord& record : change.map().drives()) {
    if (record.id() > drives_.size()) servers_[record.server_id()].drives.push_back(record.id());
  }
  for (const proto::DriveRecord& record : change.map().drives()) {
    drives_.resize(std::max<size_t>(drives_.size(), record.id()));
  }
  for (const proto::GroupRecord& record : change.map().groups()) index_group(record);
  map_.apply(change.map());
  cluster_ = change.cluster();

  for (const proto::ServerRecord& record : change.map().servers()) {
    servers_[record.id()].record = map_.get_servers().find(record.id());
  }
  for (const proto::ServerState& state : change.servers()) {
    servers_[state.id()].state = state;
    servers_[state.id()].state_time = get_time();
  }
  for (const proto::DriveState& state : change.drives()) {
    Drive& drive = drives_.at(state.id() - 1);
    drive.record = map_.get_drives().find(state.id());
    drive.server = &servers_[drive.record->server_id()];
    drive.state = state;
    drive.state_time = get_time();
  }
  for (const proto::GroupState& state : change.groups()) {
    groups_.at(state.id() - 1) = {map_.get_groups().find(state.id()), state};
  }
  events_.insert(events_.end(), change.events().begin(), change.events().end());
  while (events_.size() > kMaxEventCount) events_.pop_front();
}

// Must run while the map still has the group's previous record.
void ManagerState::index_group(const proto::GroupRecord& record) {
  groups_.resize(std::max<size_t>(groups_.size(), record.id()));
  const proto::GroupRecord* previous = get_group(record.id()).record;
  const std::vector<DriveId> old_drives = previous ? list_group_drives(*previous) : std::vector<DriveId>();
  const std::vector<DriveId> new_drives = list_group_drives(record);
  for (const DriveId drive : old_drives) {
    if (std::ranges::binary_search(new_drives, drive)) continue;
    std::vector<GroupId>& groups = drives_.at(drive - 1).groups;
    groups.erase(std::ranges::lower_bound(groups, record.id()));
  }
  for (const DriveId drive : new_drives) {
    if (std::ranges::binary_search(old_drives, drive)) continue;
    std::vector<GroupId>& groups = drives_.at(drive - 1).groups;
    groups.insert(std::ranges::lower_bound(groups, record.id()), record.id());
  }
}

std::vector<DriveId> list_group_drives(const proto::GroupRecord& group) {
  std::vector<DriveId> drives(group.drive_ids().begin(), group.drive_ids().end());
  for (const proto::SlotAssignment& member : group.former_members()) drives.push_back(member.drive_id());
  for (const proto::SlotAssignment& destination : group.task_destinations()) drives.push_back(destination.drive_id());
  std::ranges::sort(drives);
  drives.erase(std::unique(drives.begin(), drives.end()), drives.end());
  return drives;
}

DriveId get_original_member(const ManagerState::Group& group, uint32_t slot) {
  const auto& holders = group.state.unlisted_holders();
  const auto holder = std::ranges::find(holders, slot, &proto::SlotAssignment::slot);
  return holder == holders.end() ? group.record->drive_ids(slot) : holder->drive_id();
}

bool has_incomplete_stripes(const proto::GroupState& group) {
  return group.unavailable_stripe_count() > 0 || group.has_undecided_stripes();
}

bool is_unneeded_failed_holder(const ManagerState& state, const proto::GroupState& group,
                               const proto::SlotAssignment& holder) {
  return !state.get_drive(holder.drive_id()).state.failure().empty() &&
         (group.unlisted_slots() >> holder.slot() & 1) == 0 && !has_incomplete_stripes(group) &&
         group.stripe_check_epoch() == 0;
}

StateUpdate::StateUpdate(const ManagerState& state)
    : last_drive_id_(state.get_drive_count()), last_group_id_(state.get_group_count()) {
  const uint64_t epoch = state.get_map().get_epoch();
  *change_.mutable_cluster() = state.get_cluster();
  change_.mutable_cluster()->set_format_version(state.get_map().get_feature_level().number);
  change_.mutable_cluster()->set_epoch(epoch + 1);
  change_.mutable_map()->set_since_epoch(epoch);
  change_.mutable_map()->set_epoch(epoch + 1);
}

bool StateUpdate::is_full() const { return change_.groups_size() >= kMaxGroupsPerUpdate; }

std::string StateUpdate::serialize_command() const {
  proto::StateChange change = change_;
  change.DiscardUnknownFields();
  clear_fields_above_level(change, {change.cluster().format_version()});
  return change.SerializeAsString();
}

proto::ClusterState& StateUpdate::edit_cluster() {
  is_empty_ = false;
  return *change_.mutable_cluster();
}

proto::MapDelta& StateUpdate::edit_map() {
  is_empty_ = false;
  return *change_.mutable_map();
}

void StateUpdate::put_server(proto::ServerRecord record) {
  record.set_epoch(get_epoch());
  *edit_map().add_servers() = std::move(record);
}

void StateUpdate::put_server_state(const proto::ServerState& state) {
  is_empty_ = false;
  *change_.add_servers() = state;
}

void StateUpdate::put_drive(proto::DriveRecord record, const proto::DriveState& state) {
  record.set_epoch(get_epoch());
  *edit_map().add_drives() = std::move(record);
  *change_.add_drives() = state;
}

void StateUpdate::put_group(proto::GroupRecord record, proto::GroupState state) {
  DCFS_CHECK(group_ids_.insert(record.id()).second);
  record.set_epoch(get_epoch());
  *edit_map().add_groups() = std::move(record);
  *change_.add_groups() = std::move(state);
}

void StateUpdate::put_raft_group(proto::RaftGroupRecord record) {
  record.set_epoch(get_epoch());
  *edit_map().add_raft_groups() = std::move(record);
}

void StateUpdate::put_credential(proto::CredentialRecord record) {
  record.set_epoch(get_epoch());
  *edit_map().add_credentials() = std::move(record);
}

void StateUpdate::put_setting(const std::string& key, const std::string& value) {
  proto::SettingRecord& record = *edit_map().add_settings();
  record.set_key(key);
  record.set_epoch(get_epoch());
  record.set_value(value);
}

void StateUpdate::put_feature_level(FeatureLevel level) {
  put_setting(std::string(kFeatureLevelKey), std::to_string(level.number));
  edit_cluster().set_format_version(level.number);
}

void StateUpdate::add_event(std::string description) {
  proto::ClusterState& cluster = edit_cluster();
  cluster.set_last_event_sequence(cluster.last_event_sequence() + 1);
  proto::ListEvents::Event& event = *change_.add_events();
  event.set_sequence(cluster.last_event_sequence());
  event.set_wall_time_ns(Executor::get_current().get_wall_time());
  event.set_description(std::move(description));
}

}  // namespace dcfs::manager
