#include "manager/controller.h"

#include <algorithm>
#include <bit>

#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

// How long a new leader waits for the slot reports, without which it would plan a rebuild as if groups were equal.
constexpr Duration kMaxReportWait = 1s;
// Servers take turns with their full reports. All at once, they would delay heartbeats beyond the down timeout.
constexpr size_t kMaxReportingSlotCount = 65536;

proto::Heartbeat::Request copy_without_slots(const proto::Heartbeat::Request& heartbeat) {
  proto::Heartbeat::Request copy;
  *copy.mutable_server() = heartbeat.server();
  copy.set_incarnation(heartbeat.incarnation());
  copy.set_unanswered_count(heartbeat.unanswered_count());
  for (const proto::DriveReport& report : heartbeat.drives()) {
    proto::DriveReport& drive = *copy.add_drives();
    drive.set_index(report.index());
    drive.set_format_id(report.format_id());
    drive.set_failure(report.failure());
    drive.set_capacity_bytes(report.capacity_bytes());
    drive.set_used_bytes(report.used_bytes());
    *drive.mutable_read_bytes() = report.read_bytes();
    *drive.mutable_written_bytes() = report.written_bytes();
  }
  return copy;
}

proto::GetClusterStatus::Code describe_code(GroupMonitor::Shape shape, uint64_t stripe_count) {
  proto::GetClusterStatus::Code code;
  code.set_data_count(shape.width - shape.parity_count);
  code.set_parity_count(shape.parity_count);
  code.set_stripe_count(stripe_count);
  return code;
}

}  // namespace

Controller::Controller(ManagerState& state, TaskSink& sink)
    : state_(state),
      start_time_(get_time()),
      topology_(compute_topology(state)),
      space_(state, topology_),
      membership_(state, topology_, space_),
      monitor_(state, [this](GroupId group) { planner_.observe_group(group); }),
      planner_(get_view(), sink),
      maintainer_(get_view()),
      rebalancer_(get_view()) {
  table_.set_drives(topology_.drives);
  state_.set_listener([this](const proto::StateChange& change) { observe_change(change); });
}

Controller::~Controller() { state_.set_listener({}); }

void Controller::observe_change(const proto::StateChange& change) {
  if (!change.drives().empty() || !change.servers().empty() || !change.map().settings().empty()) {
    topology_ = compute_topology(state_);
    table_.set_drives(topology_.drives);
    planner_.observe_topology();
    rebalancer_.observe_topology();
  }
  monitor_.observe_change(change);
}

Result<bool> Controller::admit_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  return membership_.observe_heartbeat(copy_without_slots(heartbeat));
}

Result<proto::Heartbeat::Response> Controller::answer_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  const ServerId id = heartbeat.server().id();
  const ManagerState::Server* server = state_.find_server(id);
  if (server == nullptr || server->state.incarnation() != heartbeat.incarnation()) {
    return make_error(ErrorCode::kAlreadyExists, "another process has registered with server id {}", id);
  }
  ReportProgress& progress = reports_[id];
  if (progress.incarnation != heartbeat.incarnation()) {
    progress = {.incarnation = heartbeat.incarnation()};
    // What a failed drive held stays known, to count the stripes that are lost with it.
    for (const DriveId drive : server->drives) {
      if (state_.get_drive(drive).state.failure().empty()) monitor_.forget_usage(drive);
    }
  }
  // One that timed out can still arrive, and would replace newer slot reports that are never sent again.
  if (heartbeat.sequence() < progress.sequence) {
    return make_error(ErrorCode::kStaleVersion, "heartbeat {} of server {} arrived after heartbeat {}",
                      heartbeat.sequence(), id, progress.sequence);
  }
  progress.sequence = heartbeat.sequence();
  if (progress.report_id == 0 && can_start_report()) progress.report_id = get_random()() | 1;
  const bool has_current_slots = progress.report_id != 0 && heartbeat.report_id() == progress.report_id;
  for (const proto::DriveReport& report : heartbeat.drives()) {
    const std::optional<DriveId> drive = membership_.find_drive(id, report);
    if (!drive || !report.failure().empty()) continue;
    space_.observe_drive(*drive, report.used_bytes());
    planner_.observe_bandwidth(*drive, report.bandwidth());
    if (!has_current_slots) continue;
    for (const proto::SlotUsage& usage : report.slots()) monitor_.observe_usage(*drive, usage);
  }
  progress.is_complete |= has_current_slots && heartbeat.completed_report_id() == progress.report_id;

  proto::Heartbeat::Response response;
  response.set_map_epoch(state_.get_map().get_epoch());
  response.set_report_id(progress.report_id);
  membership_.request_reformats(heartbeat, std::bind_front(&Controller::can_spare_failed_drive, this), response);
  return response;
}

void Controller::observe_audit(const GroupAudit& audit) {
  monitor_.observe_audit(audit);
  if (audit.stripe_count == 0) cleared_groups_.insert(audit.group);
}

// A failed drive keeps its pieces until its slots are rebuilt, unless it is the only possible destination for them.
bool Controller::can_spare_failed_drive(GroupId group) const {
  const GroupAssessment& assessment = monitor_.get_assessment(group);
  const SlotMask doubtful_slots =
      assessment.unreachable_slots | assessment.unreconciled_slots | assessment.damaged_slots;
  return planner_.is_blocked(group) && monitor_.is_current() && assessment.stripes.unavailable == 0 &&
         std::cmp_less_equal(std::popcount(doubtful_slots), assessment.parity_count);
}

Status Controller::request_mode(const proto::SetServiceMode::Request& request, bool is_metadata_redundant) {
  if (!are_reports_complete() || !assess_groups()) {
    return {ErrorCode::kUnavailable, "the manager's leader does not have the reports of all servers yet"};
  }
  DCFS_ASSIGN_OR_RETURN(const ModeChange change, check_mode_request(get_view(), request, is_metadata_redundant));
  membership_.request_mode(change);
  return {};
}

bool Controller::can_start_report() const {
  size_t slot_count = 0;
  for (const auto& [id, progress] : reports_) {
    if (progress.report_id == 0 || progress.is_complete) continue;
    for (const DriveId drive : state_.find_server(id)->drives) {
      if (state_.get_drive(drive).is_up()) slot_count += state_.get_drive(drive).groups.size();
    }
  }
  return slot_count < kMaxReportingSlotCount;
}

bool Controller::are_reports_complete() const {
  return std::ranges::all_of(state_.get_servers(), [&](const auto& entry) {
    const auto& [id, server] = entry;
    const auto progress = reports_.find(id);
    return server.record->state() != proto::UP || (progress != reports_.end() && progress->second.is_complete &&
                                                   progress->second.incarnation == server.state.incarnation());
  });
}

bool Controller::assess_groups() {
  // Each group would otherwise be assessed once for every member's turn.
  monitor_.set_defers_reports(std::ranges::any_of(reports_, [&](const auto& entry) {
    return entry.second.report_id == 0 && state_.find_server(entry.first)->record->state() == proto::UP;
  }));
  monitor_.assess_changed_groups();
  const uint64_t lost_bytes = monitor_.get_totals().lost_bytes;
  peak_lost_bytes_ = lost_bytes == 0 ? 0 : std::max(peak_lost_bytes_, lost_bytes);
  return monitor_.is_current();
}

bool Controller::can_plan_groups() const {
  return state_.get_cluster().is_initialized() &&
         (get_time() >= start_time_ + kMaxReportWait || are_reports_complete());
}

void Controller::plan_groups(StateUpdate& update) {
  if (!assess_groups() || !can_plan_groups()) return;
  planner_.plan_changes(update);
  for (const GroupId group : std::exchange(cleared_groups_, {})) {
    const GroupAssessment& assessment = monitor_.get_assessment(group);
    if (update.has_group(group) || !assessment.is_audited || assessment.stripes.unavailable > 0) continue;
    release_unlisted_slots(state_, state_.get_group(group), update);
  }
  const bool is_quiet = !planner_.is_rebuilding() && are_reports_complete();
  maintainer_.plan_changes(rebalancer_.is_balanced(), is_quiet, update);
  if (is_quiet && !maintainer_.is_filling()) rebalancer_.plan_changes(update);
}

TimePoint Controller::get_next_deadline() const {
  if (monitor_.has_backlog()) return get_time();
  const TimePoint deadline = membership_.get_detector().get_next_deadline();
  if (!can_plan_groups()) return deadline;
  return std::min({deadline, planner_.get_next_deadline(), maintainer_.get_next_deadline()});
}

bool Controller::accepts_writes() const {
  const auto& shapes = monitor_.get_totals().shapes;
  return has_group_table() &&
         std::ranges::any_of(shapes, [](const auto& entry) { return entry.second.writable_count > 0; });
}

proto::GetClusterStatus::Response Controller::describe_cluster() const {
  const GroupMonitor::Totals& totals = monitor_.get_totals();
  proto::GetClusterStatus::Response status;
  status.set_health(monitor_.get_worst_health());
  status.set_accepts_writes(accepts_writes());
  status.set_map_epoch(state_.get_map().get_epoch());
  status.set_raw_bytes(topology_.capacity_bytes);
  status.set_stripe_count(totals.stripes.total);
  status.set_one_piece_lost_count(totals.stripes.one_piece_lost);
  status.set_two_pieces_lost_count(totals.stripes.two_pieces_lost);
  status.set_unavailable_count(totals.stripes.unavailable);
  status.set_is_rebuild_active(planner_.is_rebuilding());
  status.set_rebuild_remaining_bytes(totals.lost_bytes);
  status.set_rebuild_total_bytes(peak_lost_bytes_);
  status.set_rebuilt_bytes(state_.get_cluster().rebuilt_bytes());
  if (const std::optional<double> rate = planner_.get_rebuild_rate()) {
    status.set_rebuild_eta_seconds(totals.lost_bytes / *rate);
  }
  status.set_copied_bytes(state_.get_cluster().copied_bytes());
  status.set_is_rebalancing(rebalancer_.is_active());
  const uint32_t parity_count = state_.get_settings().parity_piece_count;
  *status.mutable_current_code() = describe_code({topology_.group_width, parity_count}, 0);
  for (const auto& [shape, counts] : totals.shapes) {
    if (counts.stripe_count > 0) *status.add_stored_codes() = describe_code(shape, counts.stripe_count);
  }
  for (const auto& [id, server] : state_.get_servers()) *status.add_servers() = describe_server(server);
  for (const placement::DriveProperties& drive : topology_.drives) {
    if (drive.capacity_bytes == 0) continue;
    status.set_used_raw_bytes(status.used_raw_bytes() + space_.get_used_bytes(drive.id).value_or(0));
  }
  return status;
}

proto::GetClusterStatus::Server Controller::describe_server(const ManagerState::Server& server) const {
  // At each index, a working drive hides the failed ones, and a later one the earlier.
  std::map<uint32_t, proto::GetClusterStatus::Drive> drives;
  for (const DriveId id : server.drives) {
    const ManagerState::Drive& drive = state_.get_drive(id);
    const auto [position, is_new] = drives.try_emplace(drive.record->index());
    proto::GetClusterStatus::Drive& entry = position->second;
    if (!is_new && entry.failure().empty()) continue;
    entry.set_state(drive.record->state());
    entry.set_failure(drive.state.failure());
    entry.set_mode(drive.record->mode());
    entry.set_group_count(drive.groups.size());
    entry.set_capacity_bytes(drive.record->capacity_bytes());
    entry.set_used_bytes(drive.state.failure().empty() ? space_.get_used_bytes(id).value_or(0) : 0);
  }
  if (const proto::Heartbeat::Request* heartbeat = membership_.find_heartbeat(server.record->id())) {
    for (const proto::DriveReport& report : heartbeat->drives()) {
      const auto [position, is_new] = drives.try_emplace(report.index());
      proto::GetClusterStatus::Drive& entry = position->second;
      if (is_new) {  // It failed before it was ever registered.
        entry.set_state(proto::OUT);
        entry.set_failure(report.failure());
      }
      *entry.mutable_read_bytes() = report.read_bytes();
      *entry.mutable_written_bytes() = report.written_bytes();
    }
  }
  proto::GetClusterStatus::Server description;
  *description.mutable_record() = *server.record;
  const FailureDetector& detector = membership_.get_detector();
  description.set_heartbeat_age_ms(detector.get_silence(server.record->id()) / 1ms);
  if (server.record->state() == proto::DOWN) {
    description.set_remaining_grace_ms(std::max<Duration>(detector.get_out_time(server.record->id()) - get_time(), 0s) /
                                       1ms);
  }
  for (auto& [index, drive] : drives) {
    drive.set_index(index);
    *description.add_drives() = std::move(drive);
  }
  return description;
}

}  // namespace dcfs::manager
