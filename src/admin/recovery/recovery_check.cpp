#include "admin/recovery/recovery_check.h"

#include <fmt/format.h>

#include "admin/recovery/cluster_survey.h"
#include "common/timeouts.h"
#include "manager/task_rules.h"
#include "storage/map_queries.h"

namespace dcfs::recovery {
namespace {

std::map<GroupId, proto::AdoptSlots::Group> find_unlisted_slots(const ClusterMap& map, const DriveSurveys& surveys) {
  std::map<GroupId, proto::AdoptSlots::Group> groups;
  for (const auto& [id, record] : map.get_drives().get_records()) {
    const auto survey = surveys.find(record.server_id());
    if (survey == surveys.end() || record.mode() == proto::REMOVED) continue;
    const auto& drives = survey->second.drives();
    const auto drive = std::ranges::find(drives, record.format_id(), &proto::SurveyDrives::Drive::format_id);
    if (drive == drives.end()) continue;
    for (const proto::SurveyDrives::Slot& slot : drive->slots()) {
      if (storage::is_assigned(map, {id, {slot.group_id(), slot.slot()}})) continue;
      proto::AdoptSlots::Group& group = groups[slot.group_id()];
      group.set_id(slot.group_id());
      group.set_width(slot.group_width());
      group.set_parity_count(slot.parity_count());
      *group.add_holders() = manager::make_assignment(slot.slot(), id);
    }
  }
  return groups;
}

// A drive that was unreachable when the group table was recovered may hold slots that the table does not give it. As a
// former member it keeps them until a task has collected their pieces.
Task<Result<proto::AdoptSlots::Response>> adopt_unlisted_slots(ClusterClient& cluster) {
  std::vector<proto::ServerRecord> servers;
  for (const auto& [id, server] : cluster.get_map().get_servers().get_records()) {
    if (server.state() == proto::UP) servers.push_back(server);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const DriveSurveys surveys,
                           co_await survey_drives(cluster.get_endpoint(), std::move(servers)));
  proto::AdoptSlots::Request request;
  for (auto& [id, group] : find_unlisted_slots(cluster.get_map(), surveys)) *request.add_groups() = std::move(group);
  if (request.groups().empty()) co_return proto::AdoptSlots::Response();
  co_return co_await cluster.call_leader<proto::AdoptSlots>(kManagerRaftGroup, request, timeouts::kLongCallTimeout);
}

}  // namespace

uint64_t find_unchecked_recovery(const ClusterMap& map) {
  uint64_t first_term = 0;
  for (const auto& [id, record] : map.get_raft_groups().get_records()) {
    if (record.awaits_check()) first_term = std::max(first_term, record.generation().first_term());
  }
  return first_term;
}

Task<Status> end_recovery(ClusterClient& cluster, uint64_t first_term, const CheckReport& report) {
  if (!report.errors.empty()) co_return Status(ErrorCode::kUnavailable, "the check is incomplete");
  DCFS_CO_ASSIGN_OR_RETURN(const auto adoption, co_await adopt_unlisted_slots(cluster));
  if (report.unavailable_stripe_count > 0 && !adoption.refused_group_ids().empty()) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "the drives have pieces of {} groups that the group table cannot list now. Start every server, "
        "or delete the unavailable files, and run fsck again",
        adoption.refused_group_ids_size());
  }
  std::vector<ServerId> absent_servers;
  for (const auto& [id, server] : cluster.get_map().get_servers().get_records()) {
    if (server.state() != proto::UP && server.mode() != proto::REMOVED) absent_servers.push_back(id);
  }
  if (report.unavailable_stripe_count > 0 && !absent_servers.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "servers {} may have pieces of the unavailable files. Start or remove them, or delete the "
                         "files, and run fsck again",
                         fmt::join(absent_servers, ", "));
  }
  // A deleted stripe cannot be told from one whose pieces are all on servers that the manager has forgotten.
  if (report.unavailable_stripe_count > 0 &&
      cluster.get_map().get_raft_groups().find(kManagerRaftGroup)->awaits_check()) {
    co_return Status(ErrorCode::kUnavailable,
                     "servers that the recovered manager does not know may have pieces of the unavailable files. Start "
                     "every server, or delete the files, and run fsck again");
  }
  proto::RecordCheck::Request request;
  request.set_first_term(first_term);
  co_return (co_await cluster.call_leader<proto::RecordCheck>(kManagerRaftGroup, request, timeouts::kLongCallTimeout))
      .get_status();
}

}  // namespace dcfs::recovery
