#include "manager/state/report_tracker.h"

#include <algorithm>

#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// A call itself costs about as much as this many entries.
constexpr int64_t kEntriesPerCall = 16;

}  // namespace

ReportTracker::ReportTracker(const ManagerState& state) : state_(state) {
  for (const auto& [id, drive] : state.get_map().get_drives().get_records()) observe_drive(drive);
}

void ReportTracker::observe_change(const proto::StateChange& change) {
  for (const proto::DriveRecord& drive : change.map().drives()) observe_drive(drive);
}

void ReportTracker::observe_drive(const proto::DriveRecord& drive) {
  if (drive.state() == proto::UP) {
    unreachable_drives_.erase(drive.id());
  } else if (unreachable_drives_.insert(drive.id()).second) {
    loss_epoch_ = std::max(loss_epoch_, drive.epoch());
  }
}

bool ReportTracker::start_reports(ServerId server) {
  const uint64_t incarnation = state_.find_server(server)->state.incarnation();
  Progress& progress = servers_[server];
  if (progress.incarnation == incarnation) return false;
  progress = {.incarnation = incarnation, .report_id = get_random()() | 1};
  return true;
}

Result<proto::ReportSlots::Response> ReportTracker::admit_report(const proto::ReportSlots::Request& report) {
  const auto position = servers_.find(report.server_id());
  if (position == servers_.end() || position->second.report_id != report.report_id()) {
    return make_error(ErrorCode::kStaleVersion, "report_id {} of server {} is not the current one", report.report_id(),
                      report.server_id());
  }
  Progress& progress = position->second;
  // One that timed out can still arrive, and would replace newer usage that is never sent again.
  if (report.sequence() < progress.sequence) {
    return make_error(ErrorCode::kStaleVersion, "report {} of server {} arrived after report {}", report.sequence(),
                      report.server_id(), progress.sequence);
  }
  progress.sequence = report.sequence();
  progress.exact_epoch = std::max(progress.exact_epoch, report.exact_epoch());
  progress.is_complete |= report.is_complete();
  if (!report.is_expedited()) progress.has_backlog = report.has_backlog();

  int64_t entry_count = kEntriesPerCall;
  for (const proto::ReportSlots::Drive& drive : report.drives()) {
    for (const proto::SlotUsage& usage : drive.slots()) entry_count += 1 + usage.classes_size();
  }
  // Each server waits until the budget has covered its report and all earlier ones, so the servers take turns.
  TimePoint& budget_time = report.is_expedited() ? expedited_budget_time_ : routine_budget_time_;
  budget_time = std::max(budget_time, get_time()) +
                entry_count * Duration(1s) / (report.is_expedited() ? kExpeditedEntryRate : kRoutineEntryRate);
  proto::ReportSlots::Response response;
  response.set_delay_us(std::max<Duration>(budget_time - get_time(), 0s) / 1us);
  return response;
}

bool ReportTracker::holds_for_up_servers(const std::function<bool(const Progress&)>& predicate) const {
  return std::ranges::all_of(state_.get_servers(), [&](const auto& entry) {
    const auto& [id, server] = entry;
    if (server.record->state() != proto::UP) return true;
    const auto position = servers_.find(id);
    const bool has_reported = position != servers_.end() && position->second.incarnation == server.state.incarnation();
    return predicate(has_reported ? position->second : Progress());
  });
}

bool ReportTracker::are_reports_complete() const { return holds_for_up_servers(&Progress::is_complete); }

bool ReportTracker::are_losses_reported() const {
  return unreachable_drives_.empty() ||
         holds_for_up_servers([&](const Progress& progress) { return progress.exact_epoch >= loss_epoch_; });
}

bool ReportTracker::has_backlog() const { return !holds_for_up_servers(std::not_fn(&Progress::has_backlog)); }

}  // namespace dcfs::manager
