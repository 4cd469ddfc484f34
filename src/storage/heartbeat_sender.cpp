#include "storage/heartbeat_sender.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

// Both are fractions of membership.down_timeout, so raising it also relieves the manager of a large cluster.
constexpr int kHeartbeatIntervalDivisor = 4;
constexpr int kHeartbeatTimeoutDivisor = 2;
// A reply that takes longer than an interval shows that the manager is behind. Slot reports are most of its work, so
// they then pause for up to this many times the delay.
constexpr int kMaxReportPauseFactor = 8;
// Fewer servers cannot overload the manager, so a late reply is due to a fault, after which reports are urgent.
constexpr size_t kMaxSmallClusterSize = 32;
constexpr Duration kClientReadHalfLife = 60s;
// Slots plus stripe classes in one heartbeat, which keeps it near 500 KiB.
constexpr int64_t kMaxUsageEntryCount = 32768;

proto::DriveReport describe_drive(uint32_t index, const DriveState& state) {
  proto::DriveReport report;
  report.set_index(index);
  report.set_format_id(state.format_id);
  Status failure = state.failure;
  if (state.drive) {
    const PieceStore& store = state.drive->get_store();
    const DriveStatistics statistics = store.get_statistics();
    report.set_capacity_bytes(statistics.capacity_bytes);
    report.set_used_bytes(statistics.used_bytes);
    for (const uint64_t bytes : statistics.read_bytes) report.add_read_bytes(bytes);
    for (const uint64_t bytes : statistics.written_bytes) report.add_written_bytes(bytes);
    report.set_rebuild_queue_delay_us(store.estimate_queue_delay(TrafficClass::kGentleRebuild) / 1us);
    report.set_bandwidth(static_cast<uint64_t>(store.get_measured_bandwidth()));
    if (failure.is_ok()) failure = store.get_failure();
  }
  if (!failure.is_ok()) report.set_failure(failure.to_string());
  return report;
}

}  // namespace

HeartbeatSender::HeartbeatSender(ClusterClient& cluster, const StorageOptions& options, DriveSet& drives)
    : cluster_(cluster), options_(options), drives_(drives) {
  scope_.spawn(send_heartbeats());
  scope_.spawn(decay_client_reads());
}

Task<> HeartbeatSender::send_heartbeats() {
  while (true) {
    const TimePoint next_time = get_time() + get_down_timeout() / kHeartbeatIntervalDivisor;
    const bool is_incomplete = co_await send_heartbeat();
    if (!is_incomplete) co_await drives_.get_state_change().wait_until(next_time);
  }
}

Task<bool> HeartbeatSender::send_heartbeat() {
  const TimePoint start_time = get_time();
  const bool has_slots = report_id_ != 0 && start_time >= report_pause_end_;
  const proto::Heartbeat::Request request = build_request(has_slots);
  const bool is_truncated = has_changed_slots();
  const auto response = co_await cluster_.call_leader<proto::Heartbeat>(kManagerRaftGroup, request,
                                                                        get_down_timeout() / kHeartbeatTimeoutDivisor);
  const Duration delay = get_time() - start_time;
  if (delay > get_down_timeout() / kHeartbeatIntervalDivisor && is_cluster_large()) {
    report_pause_end_ = get_time() + delay * (1 + get_random()() % kMaxReportPauseFactor);
  }
  if (!response.is_ok()) {
    ++unanswered_count_;
    mark_reported_slots_changed(request);
    co_return false;
  }
  unanswered_count_ = 0;
  completed_report_id_ = request.completed_report_id();
  apply_response(*response);
  co_return report_id_ != 0 && get_time() >= report_pause_end_ && (is_truncated || completed_report_id_ != report_id_);
}

Task<> HeartbeatSender::decay_client_reads() {
  while (true) {
    co_await sleep_for(kClientReadHalfLife);
    for (const DriveState& state : drives_.get_states()) {
      if (state.drive) state.drive->get_usage().halve_client_reads();
    }
  }
}

proto::Heartbeat::Request HeartbeatSender::build_request(bool has_slots) {
  mark_slots_of_changed_groups();
  proto::Heartbeat::Request request;
  *request.mutable_server() = options_.server;
  request.set_incarnation(drives_.get_incarnation());
  request.set_unanswered_count(unanswered_count_);
  request.set_report_id(report_id_);
  request.set_sequence(++last_sequence_);
  if (options_.list_replicas) {
    for (proto::ReplicaReport& replica : options_.list_replicas()) *request.add_replicas() = std::move(replica);
  }

  const std::vector<DriveState>& states = drives_.get_states();
  int64_t entry_budget = has_slots ? kMaxUsageEntryCount : 0;
  for (uint32_t index = 0; index < states.size(); ++index) {
    proto::DriveReport& report = *request.add_drives() = describe_drive(index, states[index]);
    while (entry_budget > 0 && states[index].drive && states[index].drive->get_usage().has_changed_slots()) {
      const proto::SlotUsage& usage = *report.add_slots() = states[index].drive->get_usage().take_changed_slot();
      entry_budget -= 1 + usage.classes_size();
    }
  }
  request.set_completed_report_id(has_changed_slots() ? completed_report_id_ : report_id_);
  return request;
}

void HeartbeatSender::apply_response(const proto::Heartbeat::Response& response) {
  drives_.set_registration_epoch(response.map_epoch());
  const bool is_new_report = std::exchange(report_id_, response.report_id()) != response.report_id();
  const std::vector<DriveState>& states = drives_.get_states();
  for (uint32_t index = 0; index < states.size(); ++index) {
    const DriveState& state = states[index];
    if (is_new_report && state.drive) state.drive->get_usage().mark_all_changed();
    const bool is_reformat_requested = state.format_id == 0
                                           ? std::ranges::count(response.reformat_unreadable_indexes(), index) > 0
                                           : std::ranges::count(response.reformat_format_ids(), state.format_id) > 0;
    if (is_reformat_requested) drives_.request_reformat(index);
  }
}

// After a swap the manager knows the slot's usage from the task's result, which misses any later deletion.
void HeartbeatSender::mark_slots_of_changed_groups() {
  const ClusterMap& map = cluster_.get_map();
  const std::vector<DriveId> own_ids = drives_.list_drive_ids();
  map.get_groups().visit_changes(scanned_epoch_, [&](const proto::GroupRecord& group) {
    for (int slot = 0; slot < group.drive_ids_size(); ++slot) {
      if (std::ranges::count(own_ids, group.drive_ids(slot)) == 0) continue;
      if (const auto drive = drives_.find_readable_drive(group.drive_ids(slot)); drive.is_ok()) {
        (*drive)->get_usage().mark_changed({group.id(), static_cast<uint32_t>(slot)});
      }
    }
    return true;
  });
  scanned_epoch_ = map.get_epoch();
}

void HeartbeatSender::mark_reported_slots_changed(const proto::Heartbeat::Request& request) {
  for (const proto::DriveReport& report : request.drives()) {
    const DriveState& state = drives_.get_states()[report.index()];
    if (!state.drive) continue;
    for (const auto& usage : report.slots()) state.drive->get_usage().mark_changed({usage.group_id(), usage.slot()});
  }
}

Duration HeartbeatSender::get_down_timeout() const { return cluster_.get_map().get_settings().down_timeout; }

bool HeartbeatSender::is_cluster_large() const {
  return cluster_.get_map().get_servers().get_records().size() > kMaxSmallClusterSize;
}

bool HeartbeatSender::has_changed_slots() const {
  return std::ranges::any_of(drives_.get_states(), [](const DriveState& state) {
    return state.drive && state.drive->get_usage().has_changed_slots();
  });
}

}  // namespace dcfs::storage
