#include "storage/drives/drive_set.h"

#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "proto/recovery.pb.h"
#include "storage/drives/map_queries.h"
#include "storage/drives/stored_restore_marks.h"

namespace dcfs::storage {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kReleasePollInterval = 50ms;
constexpr Duration kRestoreRetryDelay = 5s;
// Each return of a drive restarts the tasks of its groups, so one that keeps failing would never be rebuilt. Its delay
// doubles up to this, and ends once it has worked for as long.
constexpr Duration kMaxReopenDelay = 10min;

}  // namespace

DriveSet::DriveSet(ClusterClient& cluster, const StorageOptions& options, DriveDirectory& directory,
                   ThreadBound<DeletionConfirmer>& confirmer, DriveStates states, std::function<void()> on_state_change)
    : cluster_(cluster),
      options_(options),
      directory_(directory),
      confirmer_(confirmer),
      states_(std::move(states)),
      on_state_change_(std::move(on_state_change)) {
  for (const auto& [index, state] : states_) {
    if (state.drive) directory_.claim_format_id(index, state.format_id);
    if (!state.failure.is_ok()) {
      DCFS_LOG_WARNING("{} cannot be opened: {}", options_.describe_drive(index), state.failure.to_string());
    }
    scope_.spawn(monitor_drive(index));
  }
}

std::optional<DriveId> DriveSet::find_id_by_format(uint64_t format_id) {
  const ClusterMap& map = cluster_.get_map();
  map.get_drives().visit_changes(scanned_epoch_, [&](const proto::DriveRecord& record) {
    if (record.server_id() == options_.server.id()) ids_by_format_[record.format_id()] = record.id();
    return true;
  });
  scanned_epoch_ = map.get_epoch();
  const auto position = ids_by_format_.find(format_id);
  return position == ids_by_format_.end() ? std::nullopt : std::optional(position->second);
}

std::vector<DriveId> DriveSet::list_drive_ids() {
  std::vector<DriveId> ids;
  for (const auto& [index, state] : states_) {
    if (const auto id = find_drive_id(index); id && state.drive) ids.push_back(*id);
  }
  return ids;
}

Result<std::shared_ptr<LocalDrive>> DriveSet::find_readable_drive(DriveId id) const {
  const proto::DriveRecord* record = cluster_.get_map().get_drives().find(id);
  if (record != nullptr && record->server_id() == options_.server.id()) {
    for (const auto& [index, state] : states_) {
      if (state.drive && state.format_id == record->format_id()) return state.drive;
    }
  }
  return make_error(ErrorCode::kUnavailable, "{} is not open on server {}", describe_drive(cluster_.get_map(), id),
                    options_.server.id());
}

Result<std::shared_ptr<LocalDrive>> DriveSet::find_writable_drive(DriveId id) const {
  if (!is_map_current()) {
    return make_error(ErrorCode::kUnavailable, "server {} has no current cluster map yet", options_.server.id());
  }
  DCFS_ASSIGN_OR_RETURN(auto drive, find_readable_drive(id));
  if (const Status failure = drive->get_store().get_failure(); !failure.is_ok()) {
    return make_error(ErrorCode::kUnavailable, "{} has failed: {}", describe_drive(cluster_.get_map(), id),
                      failure.get_message());
  }
  mark_generation(drive->get_store());
  return drive;
}

bool DriveSet::is_map_current() const {
  return registration_epoch_ && cluster_.get_map().get_epoch() >= *registration_epoch_ &&
         find_later_generation() == nullptr;
}

const GenerationMarks* DriveSet::find_later_generation() const {
  const ClusterMap& map = cluster_.get_map();
  for (const auto& [index, state] : states_) {
    if (!state.drive) continue;
    const GenerationMarks& marks = state.drive->get_store().get_generation_marks();
    // A manager's epochs start at its first term.
    if (marks.manager_first_term > map.get_epoch() && marks.lineage_id == find_lineage_id(map)) return &marks;
  }
  return nullptr;
}

void DriveSet::mark_generation(PieceStore& store) const {
  const ClusterMap& map = cluster_.get_map();
  const std::optional<uint64_t> lineage_id = find_lineage_id(map);
  if (!lineage_id) return;
  GenerationMarks marks = store.get_generation_marks();
  marks.lineage_id = *lineage_id;
  marks.manager_first_term = map.get_published_first_term(kManagerRaftGroup);
  if (map.has_feature(features::kLevelsOnDrives)) {
    marks.cluster_level = std::max(marks.cluster_level, map.get_feature_level().number);
    marks.min_client_level = std::max<uint32_t>(marks.min_client_level, map.get_settings().min_client_level);
  }
  add_credential_marks(map, marks);
  store.set_generation_marks(marks);
}

// The server has lost its store of generations. Its control executor passes this one on, which ends the old manager.
Task<> DriveSet::report_later_generation() {
  const GenerationMarks* marks = find_later_generation();
  if (marks == nullptr) co_return;
  proto::ListGenerations::Request request;
  request.set_caller_address(options_.server.address());
  proto::RaftGeneration& generation = *request.add_generations();
  generation.set_first_term(marks->manager_first_term);
  generation.set_id_floor(marks->max_id_floor);
  generation.set_lineage_id(marks->lineage_id);
  std::ignore = co_await cluster_.call_on_primary([request](ClusterClient& primary) {
    return primary.get_endpoint().call<proto::ListGenerations>(request.caller_address(), request,
                                                               {timeouts::kPeerCallTimeout});
  });
}

void DriveSet::observe_heartbeat(HeartbeatReply reply) {
  last_reply_ = std::move(reply);
  if (registration_epoch_) return;
  registration_epoch_ = last_reply_->map_epoch;
  registered_.notify_all();
}

std::optional<TimePoint> DriveSet::find_map_confirmation_time() const {
  if (!last_reply_ || cluster_.get_map().get_epoch() < last_reply_->map_epoch) return std::nullopt;
  return last_reply_->request_time;
}

Task<bool> DriveSet::wait_for_current_map(TimePoint deadline, std::function<bool()> predicate) {
  while (!registration_epoch_) {
    if (!co_await registered_.wait_until(deadline)) co_return false;
  }
  co_return co_await wait_for_map(cluster_, deadline, [&] { return is_map_current() && predicate(); });
}

bool DriveSet::is_table_complete_for(DriveId id) const {
  const ClusterMap& map = cluster_.get_map();
  const proto::DriveRecord* record = map.get_drives().find(id);
  return is_map_current() && record != nullptr && !record->awaits_survey() && !is_garbage_collection_off(map);
}

Task<Status> DriveSet::confirm_deletion(uint64_t recovery_term) {
  const ClusterMap& map = cluster_.get_map();
  bool is_current = true;
  if (map.has_feature(features::kDeletionWitnesses) && !is_garbage_collection_off(map)) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto confirmation,
                             co_await confirmer_.call(std::mem_fn(&DeletionConfirmer::fetch_confirmation)));
    is_current =
        confirmation.last_recovery_term() == recovery_term && confirmation.lineage_id() == find_lineage_id(map);
  }
  if (is_garbage_collection_off(map))
    co_return Status(ErrorCode::kUnavailable, "garbage collection is off until fsck has run");
  if (is_current && get_last_recovery_term(map) == recovery_term) co_return Status();
  co_return make_error(ErrorCode::kStaleVersion, "the deletion was decided at recovery_term {}, which is superseded",
                       recovery_term);
}

const HeartbeatReply::FailedDrive* DriveSet::find_failure_reply(uint32_t index) const {
  const std::optional<TimePoint> request_time = find_map_confirmation_time();
  const auto history = failures_.find(index);
  if (!request_time || (history != failures_.end() && *request_time < history->second.failure_time)) return nullptr;
  const auto drive = last_reply_->failed_drives.find(index);
  const bool is_match =
      drive != last_reply_->failed_drives.end() && drive->second.format_id == states_.at(index).format_id;
  return is_match ? &drive->second : nullptr;
}

// The next reply replaces the permission. If none comes, it lapses when the server counts as down.
bool DriveSet::has_format_permission(uint32_t index) const {
  const HeartbeatReply::FailedDrive* reply = find_failure_reply(index);
  return reply != nullptr && reply->permits_format &&
         get_time() < last_reply_->request_time + cluster_.get_map().get_settings().down_timeout;
}

bool DriveSet::is_expendable(uint32_t index) {
  if (!has_format_permission(index)) return false;
  const ClusterMap& map = cluster_.get_map();
  std::optional<DriveId> id = find_drive_id(index);
  if (states_.at(index).format_id == 0) {
    // A device without an identity is taken for the last drive that had its index.
    for (const auto& [format_id, candidate] : ids_by_format_) {
      if (map.get_drives().find(candidate)->index() == index) id = std::max(id.value_or(0), candidate);
    }
  }
  return id && is_table_complete_for(*id) && map.get_drives().find(*id)->mode() == proto::IN_SERVICE;
}

Task<> DriveSet::monitor_drive(uint32_t index) {
  while (true) {
    co_await sleep_for(kCheckInterval);
    const DriveState& state = states_.at(index);
    if (state.failure.is_ok()) {
      co_await check_drive(index);
      if (!state.failure.is_ok()) co_await sleep_for(failures_.at(index).reopen_delay);
      continue;
    }
    // The drive may return with older contents. The manager reconciles it only if it has seen the failure.
    if (state.drive && find_failure_reply(index) == nullptr) continue;
    const bool had_permission = has_format_permission(index);
    const bool is_loss_confirmed =
        is_expendable(index) && (co_await confirm_deletion(get_last_recovery_term(cluster_.get_map()))).is_ok();
    if (!state.drive || co_await close_drive(index, is_loss_confirmed))
      co_await restore_drive(index, is_loss_confirmed);
    // A permission that is new ends the delay.
    for (const TimePoint retry_time = get_time() + kRestoreRetryDelay;
         !state.failure.is_ok() && get_time() < retry_time && (had_permission || !has_format_permission(index));) {
      co_await sleep_for(kCheckInterval);
    }
  }
}

Task<> DriveSet::check_drive(uint32_t index) {
  DriveState& state = states_.at(index);
  PieceStore& store = state.drive->get_store();
  if (is_map_current() && find_drive_id(index)) mark_generation(store);
  if (cluster_.get_map().has_feature(features::kCommitMarks))
    store.set_commit_marks(options_.commit_marks->list_marks());
  state.drive->get_usage().set_recovery_term(get_last_recovery_term(cluster_.get_map()));
  co_await report_later_generation();
  const Status check_status = co_await store.check_device();
  state.failure = store.get_failure();
  if (!check_status.is_ok() || !state.failure.is_ok()) {
    DCFS_LOG_WARNING("{} failed its check: {}", options_.describe_drive(index),
                     (state.failure.is_ok() ? check_status : state.failure).to_string());
  }
  if (state.failure.is_ok()) co_return;
  FailureHistory& history = failures_[index];
  const bool is_repeated = history.reopen_time && get_time() < *history.reopen_time + kMaxReopenDelay;
  history = {get_time(),
             is_repeated ? std::clamp(2 * history.reopen_delay, kRestoreRetryDelay, kMaxReopenDelay) : Duration()};
  on_state_change_();
}

Task<bool> DriveSet::close_drive(uint32_t index, bool is_loss_confirmed) {
  DriveState& state = states_.at(index);
  if (!(is_loss_confirmed && is_expendable(index)) && co_await state.drive->is_only_readable()) co_return false;
  if (state.drive->is_replaced()) state.format_id = 0;
  // After a failure the file counts as foreign data, which the next attempt to open it reports.
  std::ignore = co_await state.drive->undo_writes_after_truncation();
  // The device is opened exclusively, so the old handle has to be closed first.
  const std::weak_ptr<LocalDrive> old_drive = std::exchange(state.drive, nullptr);
  while (!old_drive.expired()) co_await sleep_for(kReleasePollInterval);
  directory_.release_format_id(index);
  co_return true;
}

Task<> DriveSet::restore_drive(uint32_t index, bool is_loss_confirmed) {
  DriveState& state = states_.at(index);
  bool is_formatted = false;
  const auto may_format = [&](const ProbeResult& probe) {
    is_formatted = probe.is_blank() ? has_format_permission(index) : is_loss_confirmed && is_expendable(index);
    return is_formatted;
  };
  DriveState new_state = co_await reopen_drive(options_, directory_, index, state.format_id, may_format);
  if (!new_state.drive) {
    state.format_id = new_state.format_id;
    std::string error = fmt::format("cannot be {}: {}", has_format_permission(index) ? "reformatted" : "reopened",
                                    new_state.failure.to_string());
    if (new_state.failure.get_code() == ErrorCode::kCorruption && has_format_permission(index) &&
        !is_expendable(index)) {
      error += "; the manager does not know what it held, so only `dcfs erase-drive` gives that up";
    }
    if (std::exchange(restore_errors_[index], error) != error) {
      DCFS_LOG_WARNING("{} {}", options_.describe_drive(index), error);
    }
    co_return;
  }
  DCFS_LOG_INFO("{} was {}", options_.describe_drive(index), is_formatted ? "reformatted" : "reopened");
  restore_errors_.erase(index);
  if (new_state.format_id == state.format_id) failures_[index].reopen_time = get_time();
  state = std::move(new_state);
  on_state_change_();
}

}  // namespace dcfs::storage
