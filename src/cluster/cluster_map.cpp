#include "cluster/cluster_map.h"

#include <algorithm>
#include <limits>

#include "common/log.h"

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
  // A raised parity count applies at once, before the manager has closed the older groups.
  if (group.parity_count() < settings_.parity_piece_count) return false;
  return std::ranges::all_of(group.drive_ids(), [&](DriveId drive) {
    const auto* record = drives_.find(drive);
    return record != nullptr && record->state() == proto::UP && record->accepts_writes();
  });
}

void ClusterMap::apply(const proto::MapDelta& delta) {
  for (const auto& record : delta.servers()) servers_.put(record.id(), record);
  for (const auto& record : delta.drives()) drives_.put(record.id(), record);
  groups_.apply(delta);
  for (const auto& record : delta.raft_groups()) raft_groups_.put(record.id(), record);
  for (const auto& record : delta.settings()) {
    setting_records_.put(record.key(), record);
    // A newer release may have stored a setting that this one lacks.
    const Status status = apply_setting(settings_, record.key(), record.value());
    if (!status.is_ok()) DCFS_LOG_WARNING("ignoring a setting of the cluster map: {}", status.get_message());
  }
  epoch_ = std::max(epoch_, delta.epoch());
}

proto::MapDelta ClusterMap::make_delta(uint64_t since_epoch) const {
  proto::MapDelta delta;
  delta.set_since_epoch(since_epoch);
  delta.set_latest_epoch(epoch_);
  // Only the group table is large enough to need cutting.
  const uint64_t cut_epoch = groups_.pack_changes(since_epoch, kMaxGroupsPerDelta, *delta.mutable_packed_groups());
  delta.set_epoch(cut_epoch != 0 ? cut_epoch : epoch_);
  add_small_tables(delta);
  return delta;
}

void ClusterMap::apply(ReplicaUpdate update) {
  apply(update.delta);
  groups_.adopt_snapshot(std::move(update.groups));
}

ReplicaUpdate ClusterMap::make_replica_update(uint64_t since_epoch) const {
  ReplicaUpdate update{.groups = groups_.get_snapshot()};
  update.delta.set_since_epoch(since_epoch);
  update.delta.set_epoch(epoch_);
  add_small_tables(update.delta);
  return update;
}

void ClusterMap::add_small_tables(proto::MapDelta& delta) const {
  const auto copy_changes = [&](const auto& table, auto* records) {
    table.visit_changes(delta.since_epoch(), [&](const auto& record) {
      if (record.epoch() > delta.epoch()) return false;
      *records->Add() = record;
      return true;
    });
  };
  copy_changes(servers_, delta.mutable_servers());
  copy_changes(drives_, delta.mutable_drives());
  copy_changes(raft_groups_, delta.mutable_raft_groups());
  copy_changes(setting_records_, delta.mutable_settings());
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
