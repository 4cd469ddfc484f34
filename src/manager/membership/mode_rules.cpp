#include "manager/membership/mode_rules.h"

#include <algorithm>

#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"

namespace dcfs::manager {
namespace {

// As in the status, a working drive hides the failed ones at its index, and a later one the earlier.
std::optional<DriveId> find_drive_at_index(const ManagerState& state, const ManagerState::Server& server,
                                           uint32_t index) {
  std::optional<DriveId> match;
  for (const DriveId id : server.drives) {
    if (state.get_drive(id).record->index() != index) continue;
    if (!match || !state.get_drive(*match).state.failure().empty()) match = id;
  }
  return match;
}

bool is_in_domain(const ManagerState::Drive& drive, std::optional<uint64_t> domain) {
  return get_failure_domain(*drive.server->record) == domain;
}

// True if every piece that is missing or in doubt belongs to a drive in `ignored_domain`.
bool is_data_redundant(const ClusterView& view, std::optional<uint64_t> ignored_domain) {
  for (GroupId id = 1; id <= view.state.get_group_count(); ++id) {
    const GroupAssessment& assessment = view.monitor.get_assessment(id);
    if (assessment.health == proto::GetClusterStatus::HEALTHY) continue;
    const SlotMask slots = assessment.unreachable_slots | assessment.unreconciled_slots | assessment.damaged_slots;
    if (slots == 0 || assessment.health == proto::GetClusterStatus::UNAVAILABLE) return false;
    for (uint32_t slot = 0; slot < assessment.width; ++slot) {
      const ManagerState::Drive& drive = view.state.get_drive(view.state.get_group(id).record->drive_ids(slot));
      if ((slots & get_slot_bit(slot)) != 0 && !is_in_domain(drive, ignored_domain)) return false;
    }
  }
  return true;
}

Status check_maintenance(const ClusterView& view, const ManagerState::Server& server, bool is_metadata_redundant) {
  if (server.record->mode() == proto::DRAINING) return {ErrorCode::kInvalidArgument, "it is draining"};
  const uint64_t domain = get_failure_domain(*server.record);
  if (const std::optional<ServerId> id = find_conflicting_maintenance(view.state, *server.record))
    return make_error(ErrorCode::kInvalidArgument, "server {}, in another failure domain, is in maintenance", *id);
  for (DriveId id = 1; id <= view.state.get_drive_count(); ++id) {
    const ManagerState::Drive& drive = view.state.get_drive(id);
    const bool is_unverified = drive.record->needs_scrub() || drive.record->awaits_survey();
    if (!is_unverified || !drive.is_up() || is_in_domain(drive, domain)) continue;
    return make_error(ErrorCode::kInvalidArgument, "the cluster is not at full redundancy: {} is being verified",
                      describe_drive(*drive.record));
  }
  if (is_metadata_redundant && is_data_redundant(view, find_maintenance_domain(view.state, server.record->id())))
    return {};
  return {ErrorCode::kInvalidArgument, "the cluster is not at full redundancy"};
}

Status check_drain(const ClusterView& view, std::span<const DriveId> drives) {
  constexpr std::string_view kNarrowingAdvice =
      "lower layout.data_pieces first, and after the compaction replace any metadata backup, which pins them";
  const Topology remainder = compute_topology(view.state, drives);
  const uint32_t replica_count = get_raft_replica_count(view.state.get_settings());
  if (remainder.domain_count < replica_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} failure domains would remain, but metadata has {} replicas",
                      remainder.domain_count, replica_count);
  }
  uint32_t max_width = 0;
  for (const auto& [shape, counts] : view.monitor.get_totals().shapes) {
    if (counts.group_count > 0) max_width = std::max(max_width, shape.width);
  }
  if (remainder.domain_count < max_width) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} failure domains would remain, but stripes have up to {} pieces; {}", remainder.domain_count,
                      max_width, kNarrowingAdvice);
  }
  const uint32_t old_width = view.topology.max_placeable_width;
  DCFS_RETURN_IF_ERROR(check_remaining_racks(view.state.get_settings(), old_width, remainder.max_placeable_width));
  if (remainder.max_placeable_width < std::min(old_width, max_width)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the remaining racks would take {} pieces of a stripe, but stripes have up to {}; {}",
                      remainder.max_placeable_width, max_width, kNarrowingAdvice);
  }
  return view.space.check_budget(remainder, view.state.get_settings()).add_context("on the other drives");
}

Status check_no_replicas(const ManagerState& state, ServerId server) {
  for (const auto& [id, raft_group] : state.get_map().get_raft_groups().get_records()) {
    if (std::ranges::count(raft_group.members(), server, &proto::RaftMember::server_id) == 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "it has a replica of Raft group {}; drain it first", id);
  }
  return {};
}

std::string_view advise_on_listed_drive(const ManagerState& state, const ManagerState::Drive& drive) {
  if (drive.record->state() != proto::OUT) return "drain it first";
  const auto awaits_rebuild = [&](GroupId id) {
    const ManagerState::Group& group = state.get_group(id);
    return group.has_task() || std::ranges::count(group.record->drive_ids(), drive.record->id()) > 0;
  };
  if (std::ranges::any_of(drive.groups, awaits_rebuild))
    return "wait for the rebuild, or give up its pieces with --force";
  return "its slots are rebuilt, but it may have pieces that no other drive has: bring it back, or give them up with "
         "--force, which loses no file if `dcfs fsck` names none";
}

Status check_no_groups(const ManagerState& state, std::span<const DriveId> drives, bool is_forced) {
  for (const DriveId id : drives) {
    const ManagerState::Drive& drive = state.get_drive(id);
    const bool is_out = drive.record->state() == proto::OUT;
    if (drive.record->awaits_survey() && !is_out) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} may have pieces that the recovered group table does not list yet; {}",
                        describe_drive(*drive.record),
                        drive.is_up() ? "drain it first" : "start its server, or wait until it is out");
    }
    if (drive.groups.empty() && drive.record->awaits_survey() && !is_forced &&
        has_unchecked_recovery(state.get_map())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} may have pieces that the recovered group table does not list; bring it back, run `dcfs "
                        "fsck` until garbage collection is on, or give them up with --force",
                        describe_drive(*drive.record));
    }
    if (drive.groups.empty() || (is_forced && is_out)) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} placement groups list {}; {}", drive.groups.size(),
                      describe_drive(*drive.record), advise_on_listed_drive(state, drive));
  }
  return {};
}

Status check_change(const ClusterView& view, const ModeChange& change, bool is_forced, bool is_metadata_redundant) {
  const ManagerState::Server& server = *view.state.find_server(change.server);
  const std::vector<DriveId> drives = change.drive ? std::vector{*change.drive} : server.drives;
  const proto::ServiceMode old_mode =
      change.drive ? view.state.get_drive(*change.drive).record->mode() : server.record->mode();
  // A repeated request for maintenance also permits a stop of the server, so it is checked again.
  if (change.mode == old_mode && change.mode != proto::MAINTENANCE) return {};
  if (old_mode == proto::REMOVED) return {ErrorCode::kInvalidArgument, "it was removed"};
  switch (change.mode) {
    case proto::IN_SERVICE:
      return {};
    case proto::MAINTENANCE:
      if (change.drive) return {ErrorCode::kInvalidArgument, "only servers have that mode"};
      return check_maintenance(view, server, is_metadata_redundant);
    case proto::DRAINING:
      return check_drain(view, drives);
    default:
      DCFS_RETURN_IF_ERROR(check_no_groups(view.state, drives, is_forced));
      // Drives that are out count against the reserve, so their removal lowers the budget.
      if (!is_forced &&
          std::ranges::none_of(drives, [&](DriveId id) { return view.topology.drives[id - 1].capacity_bytes > 0; })) {
        DCFS_RETURN_IF_ERROR(
            view.space.check_budget(compute_topology(view.state, drives), view.state.get_settings())
                .add_context("writes would fail, so first add servers or delete files, or use --force"));
      }
      // Its index may have been that of a drained drive before the server restarted.
      if (change.drive && view.state.get_drive(*change.drive).is_up() &&
          !view.state.get_drive(*change.drive).is_leaving()) {
        return {ErrorCode::kInvalidArgument, "it is in service; drain it first"};
      }
      return change.drive || (is_forced && server.record->state() == proto::OUT)
                 ? Status()
                 : check_no_replicas(view.state, change.server);
  }
}

}  // namespace

bool is_in_maintenance(const proto::ServerRecord& server) {
  return server.mode() == proto::MAINTENANCE && server.state() != proto::OUT;
}

std::optional<ServerId> find_conflicting_maintenance(const ManagerState& state, const proto::ServerRecord& server) {
  for (const auto& [id, other] : state.get_servers()) {
    if (is_in_maintenance(*other.record) && get_failure_domain(*other.record) != get_failure_domain(server)) return id;
  }
  return std::nullopt;
}

std::optional<uint64_t> find_maintenance_domain(const ManagerState& state, ServerId server) {
  const ManagerState::Server* target = state.find_server(server);
  if (target == nullptr) return std::nullopt;
  const uint64_t domain = get_failure_domain(*target->record);
  for (const auto& [id, other] : state.get_servers()) {
    if (is_in_maintenance(*other.record) && get_failure_domain(*other.record) == domain) return domain;
  }
  return std::nullopt;
}

Result<ModeChange> check_mode_request(const ClusterView& view, const proto::SetServiceMode::Request& request,
                                      bool is_metadata_redundant) {
  if (!proto::ServiceMode_IsValid(request.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "mode {} is unknown", static_cast<int>(request.mode()));
  }
  const ManagerState::Server* server = view.state.find_server(request.server_id());
  if (server == nullptr) return make_error(ErrorCode::kNotFound, "there is no server {}", request.server_id());
  ModeChange change{request.server_id(), std::nullopt, request.mode()};
  change.is_manual_maintenance = request.mode() == proto::MAINTENANCE && !request.is_rolling_restart() &&
                                 view.state.get_map().get_feature_level().has_feature(features::kManualMaintenance);
  std::string name = fmt::format("server {}", request.server_id());
  if (request.has_drive_index()) {
    change.drive = find_drive_at_index(view.state, *server, request.drive_index());
    if (!change.drive) return make_error(ErrorCode::kNotFound, "{} has no drive {}", name, request.drive_index());
    name = describe_drive(view.state.get_map(), *change.drive);
  }
  const auto is_outdated = [&](const auto& record) {
    return request.known_epoch() != 0 && request.known_epoch() < record.epoch() && record.mode() != change.mode;
  };
  if (change.drive ? is_outdated(*view.state.get_drive(*change.drive).record) : is_outdated(*server->record)) {
    return make_error(ErrorCode::kStaleVersion, "{} has changed since known_epoch {}", name, request.known_epoch());
  }
  DCFS_RETURN_IF_ERROR(check_change(view, change, request.force(), is_metadata_redundant)
                           .add_context(fmt::format("{} cannot be {}", name, describe_mode(change.mode))));
  return change;
}

}  // namespace dcfs::manager
