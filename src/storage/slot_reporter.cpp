#include "storage/slot_reporter.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs::storage {
namespace {

// Slots plus stripe classes. All servers may send one report at the same moment.
constexpr int64_t kMaxEntriesPerReport = 512;
constexpr Duration kClientReadHalfLife = 60s;

}  // namespace

SlotReporter::SlotReporter(ClusterClient& cluster, ServerId server, DriveLister list_drives)
    : cluster_(cluster), server_(server), list_drives_(std::move(list_drives)) {
  scope_.spawn(send_reports());
  scope_.spawn(follow_map());
  scope_.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(kClientReadHalfLife);
      for (const Drive& drive : list_drives_()) drive.usage->halve_client_reads();
    }
  });
}

void SlotReporter::observe_heartbeat(const proto::Heartbeat::Response& response) {
  if (std::exchange(report_id_, response.report_id()) != response.report_id()) {
    for (const Drive& drive : list_drives_()) drive.usage->mark_all_unreported();
    is_confirmation_due_ = true;
    next_expedited_time_ = next_routine_time_ = TimePoint::min();
  }
  work_added_.notify_all();
}

Task<> SlotReporter::send_reports() {
  while (true) {
    const bool is_expedited = has_expedited_work();
    const bool is_routine = has_pending_slots(ReportPriority::kRoutine);
    const TimePoint expedited_time = is_expedited ? next_expedited_time_ : TimePoint::max();
    const TimePoint next_time = std::min(expedited_time, is_routine ? next_routine_time_ : TimePoint::max());
    if (report_id_ == 0 || next_time == TimePoint::max()) {
      co_await work_added_.wait();
    } else if (next_time > get_time()) {
      co_await work_added_.wait_until(next_time);
    } else {
      co_await send_report(expedited_time <= get_time());
    }
  }
}

Task<> SlotReporter::follow_map() {
  while (true) {
    if (co_await cluster_.wait_for_epoch(scanned_epoch_ + 1, get_time() + kClientReadHalfLife)) scan_map();
  }
}

void SlotReporter::scan_map() {
  const ClusterMap& map = cluster_.get_map();
  const std::vector<Drive> drives = list_drives_();
  bool has_new_states = false;
  map.get_drives().visit_changes(scanned_epoch_, [&](const proto::DriveRecord& record) {
    has_new_states |= record.state() == proto::UP ? unreachable_drives_.erase(record.id()) > 0
                                                  : unreachable_drives_.insert(record.id()).second;
    // The drive may have been unreachable at an epoch that this map has skipped.
    is_confirmation_due_ = true;
    return true;
  });
  if (has_new_states) {
    proto::GroupRecord group;
    for (const Drive& drive : drives) {
      for (const SlotKey slot : drive.usage->list_tracked_slots()) {
        if (map.get_groups().load(slot.group, group)) update_watch(drive, slot, group);
      }
    }
  }
  std::vector<const Drive*> drives_by_id;
  for (const Drive& drive : drives) {
    drives_by_id.resize(std::max<size_t>(drives_by_id.size(), drive.id + 1));
    drives_by_id[drive.id] = &drive;
  }
  map.get_groups().visit_changes(scanned_epoch_, [&](const proto::GroupRecord& group) {
    for (int index = 0; index < group.drive_ids_size(); ++index) {
      const Drive* drive =
          group.drive_ids(index) < drives_by_id.size() ? drives_by_id[group.drive_ids(index)] : nullptr;
      const SlotKey slot{group.id(), static_cast<uint32_t>(index)};
      if (drive == nullptr) continue;
      update_watch(*drive, slot, group);
      // The manager ignores a slot that is not assigned to its drive, so a new member's last report may be lost.
      if (drive->usage->has_slot(slot)) drive->usage->add_pending_slot(slot, ReportPriority::kRoutine);
    }
    return true;
  });
  scanned_epoch_ = map.get_epoch();
  if (is_confirmation_due_) work_added_.notify_all();
}

void SlotReporter::update_watch(const Drive& drive, SlotKey slot, const proto::GroupRecord& group) const {
  const bool is_member = std::cmp_less(slot.slot, group.drive_ids_size()) && group.drive_ids(slot.slot) == drive.id;
  const auto is_unreachable = [&](DriveId member) { return unreachable_drives_.contains(member); };
  drive.usage->set_watched(slot, is_member && std::ranges::any_of(group.drive_ids(), is_unreachable));
}

bool SlotReporter::has_pending_slots(ReportPriority priority) const {
  return std::ranges::any_of(list_drives_(),
                             [&](const Drive& drive) { return drive.usage->has_pending_slots(priority); });
}

bool SlotReporter::has_expedited_work() const {
  return is_confirmation_due_ || has_pending_slots(ReportPriority::kInitial) ||
         (has_pending_slots(ReportPriority::kUrgent) && get_time() >= next_urgent_time_);
}

Task<> SlotReporter::send_report(bool is_expedited) {
  proto::ReportSlots::Request request;
  request.set_server_id(server_);
  request.set_report_id(report_id_);
  request.set_sequence(++last_sequence_);
  request.set_is_expedited(is_expedited);
  ReportPriority priority = ReportPriority::kRoutine;
  if (is_expedited) {
    const bool is_urgent = is_confirmation_due_ || get_time() >= next_urgent_time_;
    priority =
        is_urgent && has_pending_slots(ReportPriority::kUrgent) ? ReportPriority::kUrgent : ReportPriority::kInitial;
  }
  add_pending_slots(priority, request);
  const bool is_drained = !has_pending_slots(priority);
  const bool is_exact = !has_pending_slots(ReportPriority::kUrgent);
  request.set_is_complete(!has_pending_slots(ReportPriority::kInitial));
  request.set_has_backlog(!is_expedited && !is_drained);
  if (is_exact) {
    request.set_exact_epoch(scanned_epoch_);
    is_confirmation_due_ = false;
  }

  const TimePoint start_time = get_time();
  const auto response =
      co_await cluster_.call_leader<proto::ReportSlots>(kManagerRaftGroup, request, timeouts::kNoProgressTimeout);
  if (request.report_id() != report_id_) co_return;
  const Duration interval = get_heartbeat_interval(cluster_.get_map().get_settings());
  TimePoint& next_time = is_expedited ? next_expedited_time_ : next_routine_time_;
  if (!response.is_ok()) {
    restore_pending_slots(priority, request);
    next_expedited_time_ = next_routine_time_ = get_time() + interval;
    co_return;
  }
  next_time = get_time() + std::min<uint64_t>(response->delay_us(), timeouts::kNoProgressTimeout / 1us) * 1us;
  // Without a backlog, changes accumulate for an interval.
  if (is_drained && priority == ReportPriority::kRoutine) next_time = std::max(next_time, start_time + interval);
  if (is_drained && priority == ReportPriority::kUrgent) next_urgent_time_ = start_time + interval;
}

// The drives take turns at being first.
void SlotReporter::add_pending_slots(ReportPriority priority, proto::ReportSlots::Request& request) const {
  const std::vector<Drive> drives = list_drives_();
  const uint64_t first_index = get_random()() >> 1;
  int64_t entry_budget = kMaxEntriesPerReport;
  for (size_t step = 0; step < drives.size() && entry_budget > 0; ++step) {
    const Drive& drive = drives[(first_index + step) % drives.size()];
    if (!drive.usage->has_pending_slots(priority)) continue;
    proto::ReportSlots::Drive& report = *request.add_drives();
    report.set_format_id(drive.format_id);
    while (entry_budget > 0 && drive.usage->has_pending_slots(priority)) {
      const proto::SlotUsage& usage = *report.add_slots() = drive.usage->take_pending_slot(priority);
      entry_budget -= 1 + usage.classes_size();
    }
  }
}

void SlotReporter::restore_pending_slots(ReportPriority priority, const proto::ReportSlots::Request& request) {
  is_confirmation_due_ = true;
  for (const Drive& drive : list_drives_()) {
    const auto report = std::ranges::find(request.drives(), drive.format_id, &proto::ReportSlots::Drive::format_id);
    if (report == request.drives().end()) continue;
    for (const proto::SlotUsage& usage : report->slots()) {
      // It may also have been the slot's first report.
      drive.usage->add_pending_slot({usage.group_id(), usage.slot()}, ReportPriority::kInitial);
      drive.usage->add_pending_slot({usage.group_id(), usage.slot()}, priority);
    }
  }
}

}  // namespace dcfs::storage
