#include "manager/controller.h"

#include <algorithm>
#include <bit>

#include "common/timeouts.h"
#include "manager/membership/rehearsal_rules.h"
#include "manager/membership/upgrade_rules.h"
#include "manager/state/loss_tolerance.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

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
      topology_(compute_topology(state)),
      monitor_(state, [this](GroupId group) { planner_.observe_group(group); }),
      space_(state, topology_, monitor_),
      membership_(state, topology_, space_),
      planner_(get_view(), sink),
      maintainer_(get_view()),
      rebalancer_(get_view()),
      reports_(state) {
  table_.set_drives(topology_.drives, state_.get_settings().max_pieces_per_rack);
  state_.set_listener([this](const proto::StateChange& change) { observe_change(change); });
}

Controller::~Controller() { state_.set_listener({}); }

void Controller::observe_change(const proto::StateChange& change) {
  if (!change.drives().empty() || !change.servers().empty() || !change.map().settings().empty()) {
    topology_ = compute_topology(state_);
    table_.set_drives(topology_.drives, state_.get_settings().max_pieces_per_rack);
    space_.observe_topology();
    planner_.observe_topology();
    rebalancer_.observe_topology();
  }
  monitor_.observe_change(change);
  reports_.observe_change(change);
}

Result<bool> Controller::admit_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  DCFS_RETURN_IF_ERROR(check_heartbeat_level(state_.get_map(), heartbeat));
  DCFS_RETURN_IF_ERROR(check_rehearsal_admission(state_.get_map(), heartbeat));
  return membership_.observe_heartbeat(heartbeat);
}

Result<proto::Heartbeat::Response> Controller::answer_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  const ServerId id = heartbeat.server().id();
  const ManagerState::Server* server = state_.find_server(id);
  if (server == nullptr || server->state.incarnation() != heartbeat.incarnation()) {
    return make_error(ErrorCode::kAlreadyExists, "another process has registered with server id {}", id);
  }
  if (reports_.start_reports(id)) {
    // What a failed drive held stays known, to count the stripes that are lost with it.
    for (const DriveId drive : server->drives) {
      if (state_.get_drive(drive).state.failure().empty()) monitor_.forget_usage(drive);
    }
  }
  for (const proto::DriveReport& report : heartbeat.drives()) {
    const std::optional<DriveId> drive = membership_.find_drive(id, report.format_id());
    if (!drive || !report.failure().empty()) continue;
    space_.observe_drive(*drive, report);
    planner_.observe_bandwidth(*drive, report.bandwidth());
  }
  space_.observe_tasks(heartbeat);
  planner_.observe_unreachable_peers(
      id, {heartbeat.unreachable_server_ids().data(), static_cast<size_t>(heartbeat.unreachable_server_ids_size())});
  for (const proto::TaskProgress& progress : heartbeat.started_tasks()) planner_.observe_progress(progress);

  proto::Heartbeat::Response response;
  response.set_map_epoch(state_.get_map().get_epoch());
  response.set_report_id(reports_.get_report_id(id));
  response.set_is_rebuild_active(planner_.is_rebuilding());
  for (const ServerId assistant : planner_.list_assistants(id)) response.add_assistant_server_ids(assistant);
  membership_.request_reformats(heartbeat, std::bind_front(&Controller::can_spare_failed_drive, this), response);
  return response;
}

// A client retries its report for timeouts::kLongCallTimeout, so it may date from a restart of the drive's server.
void Controller::observe_slow_drive(DriveId drive) {
  if (drive == 0 || drive > state_.get_drive_count() || !state_.get_drive(drive).is_up()) return;
  const ManagerState::Drive& entry = state_.get_drive(drive);
  const bool has_just_returned = get_time() < entry.server->state_time + timeouts::kLongCallTimeout;
  if (!has_just_returned) slow_report_times_[drive] = get_time();
}

Result<proto::ReportSlots::Response> Controller::observe_slots(const proto::ReportSlots::Request& report) {
  DCFS_ASSIGN_OR_RETURN(proto::ReportSlots::Response response, reports_.admit_report(report));
  for (const proto::ReportSlots::Drive& entry : report.drives()) {
    const std::optional<DriveId> drive = membership_.find_drive(report.server_id(), entry.format_id());
    if (!drive) continue;
    for (const proto::SlotUsage& usage : entry.slots()) monitor_.observe_usage(*drive, usage);
  }
  return response;
}

void Controller::observe_dispatch_failure(proto::GroupTaskResult result) {
  const ManagerState::Group& group = state_.get_group(result.group_id());
  if (!group.has_task()) return;
  const ServerId worker = state_.get_drive(group.record->task_destinations(0).drive_id()).record->server_id();
  const proto::Heartbeat::Request* heartbeat = membership_.find_heartbeat(worker);
  const auto is_this_task = [&](const proto::TaskProgress& progress) {
    return progress.group_id() == result.group_id() && progress.task_id() == result.task_id();
  };
  if (heartbeat == nullptr || std::ranges::none_of(heartbeat->started_tasks(), is_this_task))
    observe_result(std::move(result));
}

void Controller::observe_audit(const GroupAudit& audit) {
  monitor_.observe_audit(audit);
  if (audit.stripe_count == 0) cleared_groups_.insert(audit.group);
}

void Controller::observe_missing_stripes(GroupId group, int64_t missing_count) {
  monitor_.observe_missing_stripes(group, missing_count);
  recounts_.record_search(group);
  stripe_checks_[group] = {state_.get_group(group).state.stripe_check_epoch(), static_cast<uint64_t>(missing_count)};
}

// A check that has passed ends. The count of any other is stored, for the next leader to report until it has its own.
void Controller::store_stripe_checks(StateUpdate& update) {
  for (auto entry = stripe_checks_.begin(); entry != stripe_checks_.end() && !update.is_full();) {
    if (update.has_group(entry->first)) {
      ++entry;
      continue;
    }
    const ManagerState::Group& group = state_.get_group(entry->first);
    const auto [epoch, missing_count] = entry->second;
    if (group.state.stripe_check_epoch() == epoch &&
        (missing_count == 0 || missing_count != group.state.missing_stripe_count())) {
      proto::GroupState group_state = group.state;
      group_state.set_missing_stripe_count(missing_count);
      if (missing_count == 0) group_state.clear_stripe_check_epoch();
      update.put_group(*group.record, std::move(group_state));
    }
    entry = stripe_checks_.erase(entry);
  }
}

// A failed drive keeps its pieces until its slots are rebuilt, unless it is the only possible destination for them.
bool Controller::can_spare_failed_drive(GroupId group) const {
  const GroupAssessment& assessment = monitor_.get_assessment(group);
  const SlotMask incomplete_slots =
      assessment.unreachable_slots | assessment.unreconciled_slots | assessment.damaged_slots;
  return planner_.is_blocked(group) && monitor_.is_current() && reports_.are_losses_reported() &&
         !monitor_.has_loss_backlog() && assessment.stripes.unavailable == 0 &&
         std::cmp_less_equal(std::popcount(incomplete_slots), assessment.parity_count);
}

Status Controller::check_blocked_write(const proto::AcquireSpaceCredit::Request& request,
                                       const ReclaimableSpace& reclaimable) {
  return space_.check_blocked_request(request, reclaimable, rebalancer_.may_even_out_fill());
}

Status Controller::check_reports() {
  if (reports_.are_reports_complete() && reports_.are_losses_reported() && assess_groups()) return {};
  return {ErrorCode::kUnavailable, "the manager's leader does not have the reports of all servers yet"};
}

Status Controller::check_code(const ClusterSettings& settings) {
  if (settings.data_piece_count == state_.get_settings().data_piece_count &&
      settings.parity_piece_count == state_.get_settings().parity_piece_count &&
      settings.max_pieces_per_rack == state_.get_settings().max_pieces_per_rack) {
    return {};
  }
  DCFS_RETURN_IF_ERROR(check_reports());
  const std::string rack_limit = settings.max_pieces_per_rack == 0
                                     ? ""
                                     : fmt::format(" and layout.max_pieces_per_rack={}", settings.max_pieces_per_rack);
  return space_.check_budget(topology_, settings)
      .add_context(
          fmt::format("with the code {}+{}{}", settings.data_piece_count, settings.parity_piece_count, rack_limit));
}

Status Controller::request_mode(const proto::SetServiceMode::Request& request, bool is_metadata_redundant) {
  DCFS_RETURN_IF_ERROR(check_reports());
  DCFS_ASSIGN_OR_RETURN(const ModeChange change, check_mode_request(get_view(), request, is_metadata_redundant));
  membership_.request_mode(change);
  return {};
}

bool Controller::are_counts_exact() const {
  return !monitor_.has_backlog() && monitor_.get_totals().unaudited_group_count == 0 &&
         reports_.are_reports_complete() && reports_.are_losses_reported();
}

bool Controller::assess_groups() {
  // Each group would otherwise be assessed once for every member's first report.
  monitor_.set_defers_reports(!reports_.are_reports_complete());
  monitor_.assess_changed_groups();
  const uint64_t lost_bytes = monitor_.get_totals().rebuildable_bytes;
  peak_lost_bytes_ = lost_bytes == 0 ? 0 : std::max(peak_lost_bytes_, lost_bytes);
  const auto& stripes = monitor_.get_totals().stripes;
  const uint64_t degraded_count = stripes.one_piece_lost + stripes.two_pieces_lost;
  if (degraded_count > std::exchange(degraded_stripe_count_, degraded_count))
    min_remaining_stripe_count_ = degraded_count;
  peak_degraded_stripe_count_ = degraded_count == 0 ? 0 : std::max(peak_degraded_stripe_count_, degraded_count);
  return monitor_.is_current();
}

// A server that does not report is soon down, or else too slow to wait for.
RebuildPlanner::UsageState Controller::get_usage_state() {
  if (!reports_.are_losses_reported() || monitor_.has_loss_backlog()) {
    report_wait_time_ = report_wait_time_.value_or(get_time());
    const bool has_timed_out = get_time() >= *report_wait_time_ + state_.get_settings().down_timeout;
    return has_timed_out ? RebuildPlanner::UsageState::kSufficient : RebuildPlanner::UsageState::kAwaited;
  }
  report_wait_time_.reset();
  return reports_.are_reports_complete() && !monitor_.has_backlog() ? RebuildPlanner::UsageState::kComplete
                                                                    : RebuildPlanner::UsageState::kSufficient;
}

void Controller::plan_groups(StateUpdate& update) {
  if (!assess_groups() || !state_.get_cluster().is_initialized()) return;
  const RebuildPlanner::UsageState usage_state = get_usage_state();
  planner_.plan_changes(usage_state, update);
  if (const uint64_t moved_bytes = planner_.take_moved_bytes(); moved_bytes > 0 || is_moving_slots()) {
    space_.observe_moves(moved_bytes);
  }
  for (const GroupId group : std::exchange(cleared_groups_, {})) {
    const GroupAssessment& assessment = monitor_.get_assessment(group);
    if (update.has_group(group) || !assessment.is_audited || assessment.stripes.unavailable > 0) continue;
    release_unlisted_slots(state_, state_.get_group(group), update);
  }
  store_stripe_checks(update);
  const bool is_quiet = !planner_.is_rebuilding() && usage_state == RebuildPlanner::UsageState::kComplete;
  maintainer_.plan_changes(rebalancer_.is_balanced(), is_quiet, update);
  if (!is_quiet || maintainer_.is_filling()) return;
  rack_enforcer_.plan_changes(update);
  // These moves outdate the sizes that the rebalancer has measured, so it waits for their end.
  if (rack_enforcer_.is_active()) rebalancer_.observe_topology();
  rebalancer_.plan_changes(reports_.has_backlog(), update);
}

// Copies on the few drives that have space would be narrower than the budget assumes, and use up that space. So they
// wait while the rebalancer, which needs all drives up and no rebuild, may still free the others.
proto::ListBlockedGroups::Response Controller::list_blocked_groups() {
  const bool can_rebalance = topology_.up_drives.size() == topology_.drive_count && !planner_.is_rebuilding();
  const bool may_gain_capacity = can_rebalance && (!rebalancer_.is_balanced() || space_.has_recent_moves());
  if (may_gain_capacity && topology_.writable_width < topology_.group_width && may_lack_rebuild_space(get_view()))
    return {};
  return select_blocked_groups(get_view(), planner_.get_blocked_groups(), rack_enforcer_.list_unplaceable_groups());
}

TimePoint Controller::get_next_deadline() const {
  if (monitor_.has_backlog()) return get_time();
  const TimePoint deadline = membership_.get_detector().get_next_deadline();
  if (!state_.get_cluster().is_initialized()) return deadline;
  return std::min({deadline, planner_.get_next_deadline(), maintainer_.get_next_deadline()});
}

bool Controller::accepts_writes() const {
  const auto& shapes = monitor_.get_totals().shapes;
  return has_group_table() &&
         std::ranges::any_of(shapes, [](const auto& entry) { return entry.second.writable_count > 0; });
}

bool Controller::is_drive_slow(DriveId drive) const {
  constexpr Duration kSlowReportLifetime = 10s;
  const auto report = slow_report_times_.find(drive);
  return (report != slow_report_times_.end() && get_time() < report->second + kSlowReportLifetime) ||
         planner_.avoids_slow_drive(drive);
}

bool Controller::holds_unavailable_stripes(const ManagerState::Server& server) const {
  const auto is_unavailable = [&](GroupId group) { return monitor_.get_assessment(group).stripes.unavailable > 0; };
  return monitor_.get_totals().stripes.unavailable > 0 && std::ranges::any_of(server.drives, [&](DriveId drive) {
           return std::ranges::any_of(state_.get_drive(drive).groups, is_unavailable);
         });
}

// The health is that of the files. Nothing but the next backup ends the faults of the pinned stripes that it omits.
void Controller::describe_stripe_health(proto::GetClusterStatus::Response& status) const {
  const GroupMonitor::Totals& totals = monitor_.get_totals();
  const bool are_losses_counted = reports_.are_losses_reported() && !monitor_.has_loss_backlog();
  status.set_is_counting_stripes(!are_losses_counted || !reports_.are_reports_complete() ||
                                 totals.uncounted_group_count > 0 || membership_.get_detector().has_overdue_server());
  const std::vector<GroupId> groups_with_pinned_losses = pinned_stripes_.list_groups_with_only_pinned_losses();
  status.set_health(monitor_.get_worst_health(/*assumes_full_groups=*/!are_losses_counted, groups_with_pinned_losses));
  int64_t pinned_count = 0;
  for (const GroupId group : groups_with_pinned_losses)
    pinned_count += monitor_.get_assessment(group).stripes.unavailable;
  status.set_unavailable_pinned_count(pinned_count);
  status.set_unavailable_count(totals.stripes.unavailable - pinned_count);

  auto shapes = totals.shapes;
  for (const GroupId group : pinned_stripes_.list_pinned_misplaced_groups(rack_enforcer_.list_unplaceable_groups())) {
    const GroupAssessment& assessment = monitor_.get_assessment(group);
    shapes[{assessment.width, assessment.parity_count}].misplaced_stripe_count -= assessment.stripes.total;
    status.set_misplaced_pinned_count(status.misplaced_pinned_count() + assessment.stripes.total);
  }
  // An unreported slot may have damaged pieces, and a silent server may be lost.
  if (status.is_counting_stripes() || has_correctable_stripes(shapes, topology_))
    status.set_health(std::max(status.health(), proto::GetClusterStatus::DEGRADED));
}

void Controller::describe_rebuild_progress(proto::GetClusterStatus::Response& status) {
  status.set_is_rebuild_active(planner_.is_rebuilding());
  status.set_rebuild_remaining_bytes(monitor_.get_totals().rebuildable_bytes);
  status.set_rebuild_total_bytes(peak_lost_bytes_);
  status.set_rebuild_total_stripe_count(peak_degraded_stripe_count_);
  status.set_rebuilt_bytes(state_.get_cluster().rebuilt_bytes());
  double transferred_bytes = 0;
  double transferred_stripe_count = 0;
  for (const auto& [id, server] : state_.get_servers()) {
    const proto::Heartbeat::Request* heartbeat = membership_.find_heartbeat(id);
    if (heartbeat == nullptr) continue;
    for (const proto::TaskProgress& progress : heartbeat->started_tasks()) {
      if (!planner_.is_task_running(progress.group_id(), progress.task_id()) || progress.stripe_count() == 0) continue;
      const GroupAssessment& assessment = monitor_.get_assessment(progress.group_id());
      const double fraction =
          std::min(1.0, static_cast<double>(progress.completed_stripe_count()) / progress.stripe_count());
      transferred_bytes += fraction * assessment.rebuildable_bytes;
      transferred_stripe_count += fraction * (assessment.stripes.one_piece_lost + assessment.stripes.two_pieces_lost);
    }
  }
  const auto remaining_count = static_cast<uint64_t>(std::max(0.0, degraded_stripe_count_ - transferred_stripe_count));
  min_remaining_stripe_count_ = std::min(min_remaining_stripe_count_, remaining_count);
  status.set_rebuild_transferred_stripe_count(degraded_stripe_count_ - min_remaining_stripe_count_);
  const std::optional<double> rate = planner_.get_rebuild_rate(static_cast<uint64_t>(transferred_bytes));
  if (!rate) return;
  double scheduled_bytes = status.rebuild_remaining_bytes() - transferred_bytes;
  for (const GroupId group : planner_.get_blocked_groups()) {
    if (!state_.get_group(group).has_task()) scheduled_bytes -= monitor_.get_assessment(group).rebuildable_bytes;
  }
  status.set_rebuild_eta_seconds(std::max(0.0, scheduled_bytes) / *rate);
}

proto::GetClusterStatus::Response Controller::describe_cluster() {
  const GroupMonitor::Totals& totals = monitor_.get_totals();
  proto::GetClusterStatus::Response status;
  describe_stripe_health(status);
  if (const auto capacity = space_.get_capacity(); capacity.is_ok()) {
    status.set_usable_bytes(capacity->total_bytes());
    status.set_available_bytes(capacity->available_bytes());
    status.set_is_full(space_.is_full());
    status.set_rebuildable_loss_count(space_.count_rebuildable_losses());
  }
  *status.mutable_loss_tolerance() = compute_loss_tolerance(state_.get_map(), totals);
  status.set_fill_limit(topology_.fill_limit);
  status.set_accepts_writes(accepts_writes() && !status.is_full());
  status.set_map_epoch(state_.get_map().get_epoch());
  status.set_feature_level(state_.get_settings().feature_level);
  status.set_min_client_level(state_.get_settings().min_client_level);
  status.set_raw_bytes(topology_.capacity_bytes);
  status.set_stripe_count(totals.stripes.total - totals.stripes.released);
  status.set_one_piece_lost_count(totals.stripes.one_piece_lost);
  status.set_two_pieces_lost_count(totals.stripes.two_pieces_lost);
  status.set_is_recounting_unavailable_stripes(recounts_.is_recount_pending());
  status.set_deferred_stripe_count(totals.deferred_stripe_count);
  describe_rebuild_progress(status);
  status.set_copied_bytes(state_.get_cluster().copied_bytes());
  status.set_is_rebalancing(is_moving_slots());
  const uint32_t parity_count = state_.get_settings().parity_piece_count;
  *status.mutable_current_code() = describe_code({topology_.group_width, parity_count}, 0);
  for (const auto& [shape, counts] : totals.shapes) {
    if (counts.stripe_count > 0) *status.add_stored_codes() = describe_code(shape, counts.stripe_count);
  }
  for (const auto& [id, server] : state_.get_servers()) {
    *status.add_servers() = describe_server(server);
    if (server.record->state() != proto::UP && server.record->mode() != proto::REMOVED &&
        holds_unavailable_stripes(server)) {
      status.add_servers_needed_for_unavailable_stripes(id);
    }
  }
  for (const placement::DriveProperties& drive : topology_.drives) {
    // Any of its pieces may be corrupt, or belong to a stripe that no task has seen.
    const proto::DriveRecord& record = *state_.get_drive(drive.id).record;
    if ((record.needs_scrub() || record.awaits_survey()) && record.state() == proto::UP) {
      status.set_health(std::max(status.health(), proto::GetClusterStatus::DEGRADED));
    }
    if (drive.capacity_bytes == 0) continue;
    status.set_used_raw_bytes(status.used_raw_bytes() + space_.get_used_bytes(drive.id).value_or(0));
  }
  return status;
}

proto::GetClusterStatus::Server Controller::describe_server(const ManagerState::Server& server) const {
  // At each index, a working drive hides the failed ones, and a later one the earlier.
  std::map<uint32_t, proto::GetClusterStatus::Drive> drives;
  std::map<uint32_t, uint64_t> format_ids;
  for (const DriveId id : server.drives) {
    const ManagerState::Drive& drive = state_.get_drive(id);
    const auto [position, is_new] = drives.try_emplace(drive.record->index());
    proto::GetClusterStatus::Drive& entry = position->second;
    if (!is_new && entry.failure().empty()) continue;
    format_ids[drive.record->index()] = drive.record->format_id();
    entry.set_state(drive.record->state());
    entry.set_failure(drive.state.failure());
    entry.set_path(drive.record->path());
    entry.set_corrupt_piece_count(drive.state.corrupt_piece_count());
    entry.set_needs_scrub(drive.record->needs_scrub());
    entry.set_awaits_survey(drive.record->awaits_survey());
    entry.set_is_on_probation(drive.state.is_on_probation());
    entry.set_is_slow(drive.is_up() && is_drive_slow(id));
    entry.set_mode(drive.record->mode());
    entry.set_group_count(drive.groups.size());
    entry.set_capacity_bytes(drive.record->capacity_bytes());
    entry.set_used_bytes(drive.state.failure().empty() ? space_.get_used_bytes(id).value_or(0) : 0);
  }
  proto::GetClusterStatus::Server description;
  description.set_metadata_disk_fault(server.state.metadata_disk_fault());
  if (const proto::Heartbeat::Request* heartbeat = membership_.find_heartbeat(server.record->id())) {
    description.set_metadata_disk_fault(heartbeat->metadata_disk_fault());
    *description.mutable_link() = heartbeat->link();
    *description.mutable_rebuild_traffic() = heartbeat->rebuild_traffic();
    if (heartbeat->has_connection_refusal_age_ms())
      description.set_connection_refusal_age_ms(heartbeat->connection_refusal_age_ms());
    if (heartbeat->has_activity()) *description.mutable_activity() = heartbeat->activity();
    description.set_max_feature_level(decode_feature_level(heartbeat->max_feature_level()).number);
    for (const proto::DriveReport& report : heartbeat->drives()) {
      const auto [position, is_new] = drives.try_emplace(report.index());
      proto::GetClusterStatus::Drive& entry = position->second;
      // A name that is left over from a drive which was pulled is no successor.
      const bool is_successor = report.format_id() != format_ids[report.index()] &&
                                (report.format_id() != 0 || report.is_occupied() || report.path() != entry.path());
      if (is_new || (is_successor && !report.failure().empty())) {  // It failed before it was ever registered.
        if (entry.mode() == proto::REMOVED) entry.Clear();
        entry.set_state(proto::OUT);
        entry.set_failure(report.failure());
      }
      entry.set_path(report.path());
      entry.set_reopen_failure(report.reopen_failure());
      entry.set_has_allocation_failed(report.has_allocation_failed());
      entry.set_lacks_underlying_space(report.has_stored_bytes());
      *entry.mutable_read_bytes() = report.read_bytes();
      *entry.mutable_written_bytes() = report.written_bytes();
    }
  }
  *description.mutable_record() = *server.record;
  description.set_incarnation(server.state.incarnation());
  description.set_is_on_probation(server.state.is_on_probation());
  description.set_is_in_manual_maintenance(server.state.is_in_manual_maintenance());
  const FailureDetector& detector = membership_.get_detector();
  description.set_is_unreachable(server.state.is_unreachable());
  description.set_heartbeat_age_ms(detector.get_silence(server.record->id()) / 1ms);
  const bool is_overdue = server.record->state() == proto::UP && detector.is_overdue(server.record->id());
  if (server.record->state() == proto::DOWN || is_overdue) {
    const Duration remaining_time = detector.get_out_time(server.record->id()) - get_time();
    description.set_remaining_grace_ms(std::max<Duration>(remaining_time, is_overdue ? 1ms : 0ms) / 1ms);
  }
  for (auto& [index, drive] : drives) {
    drive.set_index(index);
    *description.add_drives() = std::move(drive);
  }
  return description;
}

}  // namespace dcfs::manager
