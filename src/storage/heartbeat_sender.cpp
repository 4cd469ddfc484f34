#include "storage/heartbeat_sender.h"

#include <algorithm>

#include "cluster/health/load_report.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "storage/rebuild/group_task_worker.h"

namespace dcfs::storage {
namespace {

constexpr size_t kMaxLoggedFailureCount = 16;

proto::DriveReport build_drive_report(uint32_t index, const std::string& path, const DriveState& state) {
  proto::DriveReport report;
  report.set_index(index);
  report.set_path(path);
  report.set_format_id(state.format_id);
  Status failure = state.failure;
  if (state.drive) {
    const PieceStore& store = state.drive->get_store();
    const DriveStatistics statistics = store.get_statistics();
    report.set_capacity_bytes(statistics.capacity_bytes);
    report.set_used_bytes(statistics.lacks_underlying_space ? statistics.capacity_bytes : statistics.used_bytes);
    report.set_has_allocation_failed(statistics.has_allocation_failed);
    if (statistics.lacks_underlying_space) report.set_stored_bytes(statistics.used_bytes);
    if (const std::optional<SparseSpace> space = state.drive->measure_sparse_space()) {
      proto::DriveReport::SparseSpace& entry = *report.mutable_sparse_space();
      entry.set_file_system_id(space->file_system_id);
      entry.set_available_bytes(space->available_bytes);
      entry.set_can_discard(statistics.can_discard);
      const uint64_t needed_bytes = statistics.used_bytes + statistics.written_journal_bytes;
      if (!statistics.has_discarded_free_extents && space->allocated_bytes > needed_bytes)
        entry.set_reusable_bytes(space->allocated_bytes - needed_bytes);
    }
    report.set_lineage_id(store.get_generation_marks().lineage_id);
    report.set_piece_count(statistics.piece_count);
    for (const uint64_t bytes : statistics.read_bytes) report.add_read_bytes(bytes);
    for (const uint64_t bytes : statistics.written_bytes) report.add_written_bytes(bytes);
    report.set_rebuild_queue_delay_us(store.estimate_queue_delay(TrafficClass::kGentleRebuild) / 1us);
    report.set_bandwidth(static_cast<uint64_t>(store.get_measured_bandwidth()));
    state.drive->count_journal_damage();
    const CorruptionState& corruption = state.drive->get_usage().get_corruption();
    report.set_corrupt_piece_count(corruption.corrupt_piece_count);
    report.set_has_corrupt_pieces(corruption.corrupt_piece_count > 0 && state.drive->get_usage().has_damage());
    report.set_has_unreadable_writes(corruption.has_last_read_back_failed ||
                                     (corruption.has_failed_read_back && state.drive->get_usage().has_damage()));
    report.set_repaired_bytes(corruption.repaired_bytes);
    // The manager must first learn of the pieces that the scrub could not repair.
    const bool has_unreported_damage =
        corruption.scrub_state == proto::DriveReport::COMPLETED && state.drive->get_usage().has_unreported_damage();
    report.set_scrub_state(has_unreported_damage ? proto::DriveReport::REQUESTED : corruption.scrub_state);
    if (failure.is_ok()) failure = store.get_failure();
  }
  if (!failure.is_ok()) report.set_failure(failure.to_string());
  report.set_is_occupied(failure.get_code() == ErrorCode::kAlreadyExists);
  return report;
}

struct DriveSample {
  proto::DriveReport report;
  std::shared_ptr<SlotUsageTable> usage;  // Null unless the drive works.
};

using DriveSamples = std::map<uint32_t, DriveSample>;  // By drive index.

Task<DriveSamples> sample_drives(DriveThread& thread) {
  DriveSamples samples;
  for (const auto& [index, state] : thread.drives.get_states()) {
    samples[index] = {build_drive_report(index, thread.options.get_drive_path(index), state),
                      state.drive && state.failure.is_ok() ? state.drive->share_usage() : nullptr};
    samples[index].report.set_reopen_failure(thread.drives.get_restore_error(index));
    const SlotCleaner::Scan scan = thread.slot_cleaner.get_last_scan(thread.drives.find_drive_id(index).value_or(0));
    samples[index].report.set_obsolete_bytes(scan.obsolete_bytes);
    samples[index].report.set_garbage_check_epoch(
        std::min(scan.map_epoch, thread.garbage_collector.get_checked_epoch()));
  }
  co_return samples;
}

HeartbeatReply describe_reply(const proto::Heartbeat::Request& request, TimePoint request_time,
                              const proto::Heartbeat::Response& response) {
  HeartbeatReply reply{request_time, response.map_epoch()};
  for (const proto::DriveReport& report : request.drives()) {
    if (report.failure().empty()) continue;
    const bool permits_format = report.format_id() == 0
                                    ? std::ranges::count(response.reformat_unreadable_indexes(), report.index()) > 0
                                    : std::ranges::count(response.reformat_format_ids(), report.format_id()) > 0;
    reply.failed_drives[report.index()] = {report.format_id(), permits_format};
  }
  return reply;
}

}  // namespace

HeartbeatSender::HeartbeatSender(ClusterClient& cluster, const StorageOptions& options, DriveThreads& threads,
                                 Condition& drive_state_change, const GroupTaskWorker& worker)
    : cluster_(cluster),
      options_(options),
      threads_(threads),
      drive_state_change_(drive_state_change),
      worker_(worker),
      slot_reporter_(cluster, options.server.id(), [this] { return list_working_drives(); }) {
  scope_.spawn(send_heartbeats());
}

Task<> HeartbeatSender::send_heartbeats() {
  while (true) {
    const Duration interval = get_heartbeat_interval(cluster_.get_map().get_settings());
    const TimePoint request_time = get_time();
    proto::Heartbeat::Request request = co_await build_request();
    const Duration timeout = cluster_.get_map().get_settings().down_timeout / 2;
    const uint64_t answered_sequence = last_answered_sequence_;
    const uint64_t replaced_incarnation = replaced_incarnation_;
    const Future<Status> outcome;
    scope_.spawn(call_manager(std::move(request), request_time, timeout, outcome));
    const std::optional<Status> status = co_await run_with_deadline(outcome.wait(), get_time() + timeout);
    if (replaced_incarnation_ != replaced_incarnation) continue;
    // The late reply to an earlier heartbeat also shows that the manager reaches this server.
    if (last_answered_sequence_ == answered_sequence) {
      ++unanswered_count_;
      co_await log_failure(status.value_or(
          make_error(ErrorCode::kTimeout, "the manager did not answer within {}", format_duration(timeout))));
    }
    co_await drive_state_change_.wait_until(request_time + interval);
  }
}

Task<> HeartbeatSender::call_manager(proto::Heartbeat::Request request, TimePoint request_time, Duration retry_timeout,
                                     Future<Status> outcome) {
  const Duration timeout = std::max(retry_timeout, timeouts::kLongCallTimeout);
  const auto response =
      co_await cluster_.call_leader<proto::Heartbeat>(kManagerRaftGroup, request, timeout, timeout, retry_timeout);
  outcome.set(response.get_status());
  if (!response.is_ok() || request.sequence() < last_answered_sequence_) co_return;
  last_answered_sequence_ = request.sequence();
  unanswered_count_ = 0;
  if (response->other_incarnation() != 0) {
    replaced_incarnation_ = response->other_incarnation();
    co_return;
  }
  if (!std::exchange(logged_failures_, {}).empty()) DCFS_LOG_INFO("the manager has accepted this server");
  apply_response(*response, describe_reply(request, request_time, *response));
}

Task<> HeartbeatSender::log_failure(Status failure) {
  if (failure.get_code() == ErrorCode::kTimeout) {
    // A server whose credential is refused never finds the leader.
    Status map_status = co_await cluster_.wait_for_map(0s);
    if (unanswered_count_ < timeouts::kHeartbeatsPerDownTimeout) co_return;
    const std::string key = map_status.is_ok() ? "" : map_status.get_message();
    if (logged_failures_.size() < kMaxLoggedFailureCount && logged_failures_.insert(key).second) {
      DCFS_LOG_WARNING("this server cannot reach the manager: {}",
                       (map_status.is_ok() ? failure : map_status).get_message());
    }
  } else if (logged_failures_.insert(failure.get_message()).second) {
    DCFS_LOG_ERROR("the manager refuses this server: {}", failure.get_message());
  }
}

Task<proto::Heartbeat::Request> HeartbeatSender::build_request() {
  DriveSamples samples;
  for (DriveSamples& thread_samples : co_await threads_.call_all(&sample_drives)) samples.merge(thread_samples);
  const std::vector<ThreadActivity> activities = co_await threads_.call_all(&sample_thread_activity);

  proto::Heartbeat::Request request;
  *request.mutable_activity() = activity_meter_.record_sample(activities, options_.read_processor_times(), get_time());
  *request.mutable_server() = options_.server;
  request.set_incarnation(threads_.directory.get_incarnation());
  request.set_replaced_incarnation(replaced_incarnation_);
  request.set_max_feature_level(kMaxFeatureLevel.number);
  request.set_unanswered_count(unanswered_count_);
  for (const ServerId id : prober_.list_unreachable_servers()) request.add_unreachable_server_ids(id);
  request.set_report_id(report_id_);
  request.set_sequence(++last_sequence_);
  *request.mutable_rebuild_traffic() = threads_.source_loads.get_traffic(cluster_.get_endpoint());
  *request.mutable_link() =
      serialize_link_load(cluster_.get_endpoint().measure_link_load(TrafficClass::kGentleRebuild));
  if (options_.get_metadata_disk_fault) request.set_metadata_disk_fault(options_.get_metadata_disk_fault());
  if (options_.get_connection_refusal_age) {
    if (const auto age = options_.get_connection_refusal_age()) request.set_connection_refusal_age_ms(*age / 1ms);
  }
  if (options_.list_replicas) {
    for (proto::ReplicaReport& replica : options_.list_replicas()) *request.add_replicas() = std::move(replica);
  }

  working_drives_.clear();
  for (auto& [index, sample] : samples) {
    if (sample.usage) working_drives_[sample.report.format_id()] = std::move(sample.usage);
    *request.add_drives() = std::move(sample.report);
  }
  for (proto::TaskProgress& progress : worker_.list_started_tasks()) *request.add_started_tasks() = std::move(progress);
  co_return request;
}

void HeartbeatSender::apply_response(const proto::Heartbeat::Response& response, const HeartbeatReply& reply) {
  std::vector<ServerId> assistants(response.assistant_server_ids().begin(), response.assistant_server_ids().end());
  if (options_.alter_assistants) options_.alter_assistants(assistants);
  for (ThreadBound<DriveThread>& member : threads_.members) {
    member.send([reply, assistants](DriveThread& thread) {
      thread.drives.observe_heartbeat(reply);
      thread.scheduler.assign_assistants(assistants);
    });
  }
  report_id_ = response.report_id();
  activity_meter_.set_rebuild_active(response.is_rebuild_active());
  slot_reporter_.observe_heartbeat(response);
}

std::vector<SlotReporter::Drive> HeartbeatSender::list_working_drives() {
  DriveSet& own_drives = threads_.members.front().get_local().drives;
  std::vector<SlotReporter::Drive> drives;
  drives.reserve(working_drives_.size());
  for (const auto& [format_id, usage] : working_drives_) {
    drives.push_back({own_drives.find_id_by_format(format_id).value_or(0), format_id, usage.get()});
  }
  return drives;
}

}  // namespace dcfs::storage
