#include "cluster/map/cluster_map.h"

#include <algorithm>
#include <limits>

#include "cluster/map/racks.h"
#include "common/log.h"

#include <boost/algorithm/string.hpp>

namespace dcfs {
namespace {

constexpr size_t kMaxGroupsPerDelta = 20'000;

}  // namespace

uint32_t ClusterMap::get_shard_count() const {
  for (ShardId shard = 0;; ++shard) {
    const auto* record = raft_groups_.find(get_raft_group_of_shard(shard));
    if (record == nullptr || record->leader_address().empty()) return shard;
  }
}

const proto::ServerRecord* ClusterMap::find_server_of_drive(DriveId drive) const {
  const auto* record = drives_.find(drive);
  return record == nullptr ? nullptr : servers_.find(record->server_id());
}

bool ClusterMap::is_drive_up(DriveId drive) const {
  const auto* record = drives_.find(drive);
  return record != nullptr && record->state() == proto::UP;
}

bool ClusterMap::is_group_writable(const proto::GroupRecord& group) const {
  if (group.is_closed() || group.is_retired() || !group.task_destinations().empty()) return false;
  if (is_superseded() || group.epoch() < first_epoch_) return false;
  // A raised parity count applies at once, before the manager has closed the older groups.
  if (group.parity_count() < settings_.parity_piece_count) return false;
  const auto accepts_writes = [&](DriveId drive) {
    const auto* record = drives_.find(drive);
    return record != nullptr && record->state() == proto::UP && record->accepts_writes();
  };
  if (!std::ranges::all_of(group.drive_ids(), accepts_writes)) return false;
  if (settings_.max_pieces_per_rack == 0) return true;
  // So does the rack limit.
  const auto get_server = [&](DriveId drive) -> const proto::ServerRecord& { return *find_server_of_drive(drive); };
  return std::ranges::all_of(group.drive_ids(), [&](DriveId drive) { return find_server_of_drive(drive); }) &&
         get_max_members_per_rack(group, get_server) <= settings_.max_pieces_per_rack;
}

bool ClusterMap::add_generation(RaftGroupId raft_group, uint64_t first_term) {
  if (first_term <= get_latest_first_term(raft_group)) return false;
  unpublished_first_terms_[raft_group] = first_term;
  return true;
}

uint64_t ClusterMap::get_latest_first_term(RaftGroupId raft_group) const {
  const auto position = unpublished_first_terms_.find(raft_group);
  return position != unpublished_first_terms_.end() ? position->second : get_published_first_term(raft_group);
}

uint64_t ClusterMap::get_published_first_term(RaftGroupId raft_group) const {
  const proto::RaftGroupRecord* record = raft_groups_.find(raft_group);
  return record == nullptr ? 0 : record->generation().first_term();
}

// A recovered manager gives each of its records a new epoch. The others cannot be erased, because callers keep their
// ids.
void ClusterMap::retire_older_records() {
  servers_.edit_older_records(first_epoch_, [](proto::ServerRecord& server) { server.set_state(proto::OUT); });
  drives_.edit_older_records(first_epoch_, [](proto::DriveRecord& drive) {
    drive.set_state(proto::OUT);
    drive.clear_accepts_writes();
    drive.clear_format_id();
  });
  raft_groups_.edit_older_records(first_epoch_, [](proto::RaftGroupRecord& raft_group) {
    raft_group.clear_leader_address();
    raft_group.clear_awaits_check();
  });
  credentials_.edit_older_records(first_epoch_, [](proto::CredentialRecord& credential) {
    if (credential.id() != 0) credential.set_state(proto::CredentialRecord::REVOKED);
  });
  settings_ = {};
  const auto old_records = std::exchange(setting_records_, {});
  for (const auto& [key, record] : old_records.get_records()) {
    if (record.epoch() >= first_epoch_) put_setting(record);
  }
}

void ClusterMap::put_setting(const proto::SettingRecord& record) {
  setting_records_.put(record.key(), record);
  if (record.key() == kRehearsalAddressesKey) return;
  // Letter case and spaces have no meaning in a stored value, although new input such as "1M" is refused as ambiguous.
  std::string value = boost::to_lower_copy(record.value());
  std::erase_if(value, boost::is_space());
  // A newer release may have stored a setting that this one lacks.
  const Status status = apply_setting(settings_, record.key(), value);
  if (!status.is_ok()) DCFS_LOG_WARNING("ignoring a setting of the cluster map: {}", status.get_message());
}

void ClusterMap::apply(const proto::MapDelta& delta) {
  for (const auto& record : delta.servers()) servers_.put(record.id(), record);
  for (const auto& record : delta.drives()) drives_.put(record.id(), record);
  groups_.apply(delta);
  for (const auto& record : delta.raft_groups()) raft_groups_.put(record.id(), record);
  for (const auto& record : delta.settings()) put_setting(record);
  for (const auto& record : delta.credentials()) credentials_.put(record.id(), record);
  epoch_ = std::max(epoch_, delta.epoch());
  if (const uint64_t first_epoch = get_published_first_term(kManagerRaftGroup); first_epoch > first_epoch_) {
    first_epoch_ = first_epoch;
    retire_older_records();
  }
  std::erase_if(unpublished_first_terms_,
                [&](const auto& entry) { return entry.second <= get_published_first_term(entry.first); });
}

proto::MapDelta ClusterMap::make_delta(uint64_t since_epoch) const {
  proto::MapDelta delta;
  delta.set_since_epoch(since_epoch);
  delta.set_latest_epoch(epoch_);
  // Only the group table is large enough to need splitting.
  const uint64_t last_included_epoch =
      groups_.pack_changes(skip_older_generations(since_epoch), kMaxGroupsPerDelta, *delta.mutable_packed_groups());
  delta.set_epoch(last_included_epoch != 0 ? last_included_epoch : epoch_);
  add_small_tables(delta);
  return delta;
}

proto::MapDelta ClusterMap::make_partial_delta(GroupId group_count) const {
  const GroupId end_id = groups_.get_end_id();
  const GroupId omitted_chunk_count = (end_id - std::min(end_id, group_count)) / GroupMirror::kGroupsPerChunk;
  if (omitted_chunk_count == 0 || group_count > kMaxGroupsPerDelta) return make_delta(0);
  proto::MapDelta delta;
  delta.set_epoch(epoch_);
  delta.set_latest_epoch(epoch_);
  delta.set_first_included_group_id(omitted_chunk_count * GroupMirror::kGroupsPerChunk);
  delta.set_packed_groups(pack_groups(delta.first_included_group_id(), end_id));
  add_small_tables(delta);
  return delta;
}

std::string ClusterMap::pack_groups(GroupId first_id, GroupId end_id) const {
  std::string packed_groups;
  groups_.pack_range(first_id, end_id, skip_older_generations(0), packed_groups);
  return packed_groups;
}

void ClusterMap::apply(ReplicaUpdate update) {
  apply(update.delta);
  groups_.adopt_snapshot(std::move(update.groups));
  unpublished_first_terms_ = std::move(update.unpublished_first_terms);
}

ReplicaUpdate ClusterMap::make_replica_update(uint64_t since_epoch) const {
  ReplicaUpdate update{.groups = groups_.get_snapshot(), .unpublished_first_terms = unpublished_first_terms_};
  update.delta.set_since_epoch(since_epoch);
  update.delta.set_epoch(epoch_);
  add_small_tables(update.delta);
  return update;
}

void ClusterMap::add_small_tables(proto::MapDelta& delta) const {
  const auto copy_changes = [&](const auto& table, auto* records) {
    table.visit_changes(skip_older_generations(delta.since_epoch()), [&](const auto& record) {
      if (record.epoch() > delta.epoch()) return false;
      *records->Add() = record;
      return true;
    });
  };
  copy_changes(servers_, delta.mutable_servers());
  copy_changes(drives_, delta.mutable_drives());
  copy_changes(raft_groups_, delta.mutable_raft_groups());
  copy_changes(setting_records_, delta.mutable_settings());
  copy_changes(credentials_, delta.mutable_credentials());
}

uint64_t get_failure_domain(const proto::ServerRecord& server) {
  return server.has_rack() ? uint64_t{1} << 32 | server.rack() : server.id();
}

std::string describe_drive(ServerId server, uint32_t index, std::string_view path) {
  const std::string name = fmt::format("drive {} of server {}", index, server);
  return path.empty() ? name : fmt::format("{} ({})", name, path);
}

std::string describe_drive(const proto::DriveRecord& drive) {
  return describe_drive(drive.server_id(), drive.index(), drive.path());
}

std::string describe_drive(const ClusterMap& map, DriveId drive) {
  const proto::DriveRecord* record = map.get_drives().find(drive);
  return record == nullptr ? fmt::format("the unknown drive with id {}", drive) : describe_drive(*record);
}

std::string_view describe_mode(proto::ServiceMode mode) {
  switch (mode) {
    case proto::MAINTENANCE:
      return "in maintenance";
    case proto::DRAINING:
      return "draining";
    case proto::REMOVED:
      return "removed";
    default:
      return "in service";
  }
}

}  // namespace dcfs
