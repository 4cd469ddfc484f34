#include "storage/drives/map_queries.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

const proto::GroupRecord* find_live_group(const ClusterMap& map, GroupId id) {
  const proto::GroupRecord* group = map.get_groups().find(id);
  return group != nullptr && !group->is_retired() ? group : nullptr;
}

bool contains_assignment(const google::protobuf::RepeatedPtrField<proto::SlotAssignment>& assignments,
                         const DriveSlot& location) {
  return std::ranges::any_of(assignments, [&](const proto::SlotAssignment& assignment) {
    return assignment.slot() == location.slot.slot && assignment.drive_id() == location.drive;
  });
}

}  // namespace

bool is_member(const ClusterMap& map, const DriveSlot& location) {
  const proto::GroupRecord* group = find_live_group(map, location.slot.group);
  return group != nullptr && location.slot.slot < static_cast<uint32_t>(group->drive_ids_size()) &&
         group->drive_ids(static_cast<int>(location.slot.slot)) == location.drive;
}

bool is_task_destination(const ClusterMap& map, const DriveSlot& location) {
  const proto::GroupRecord* group = find_live_group(map, location.slot.group);
  return group != nullptr && contains_assignment(group->task_destinations(), location);
}

bool is_assigned(const ClusterMap& map, const DriveSlot& location) {
  if (is_member(map, location) || is_task_destination(map, location)) return true;
  const proto::GroupRecord* group = find_live_group(map, location.slot.group);
  return group != nullptr && contains_assignment(group->former_members(), location);
}

std::vector<DriveSlot> list_assignments(const ClusterMap& map, GroupId group) {
  const proto::GroupRecord* record = find_live_group(map, group);
  if (record == nullptr) return {};
  std::vector<DriveSlot> locations;
  for (const DriveId drive : record->drive_ids()) {
    locations.push_back({drive, {group, static_cast<uint32_t>(locations.size())}});
  }
  for (const auto* assignments : {&record->task_destinations(), &record->former_members()}) {
    for (const auto& assignment : *assignments)
      locations.push_back({assignment.drive_id(), {group, assignment.slot()}});
  }
  return locations;
}

uint64_t get_group_version(const ClusterMap& map, GroupId group) {
  const proto::GroupRecord* record = map.get_groups().find(group);
  return record == nullptr ? 0 : record->version();
}

Task<bool> wait_for_map(ClusterClient& cluster, TimePoint deadline, std::function<bool()> predicate) {
  while (!predicate()) {
    if (!co_await cluster.wait_for_epoch(cluster.get_map().get_epoch() + 1, deadline)) co_return predicate();
  }
  co_return true;
}

}  // namespace dcfs::storage
