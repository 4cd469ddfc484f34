#include "storage/drive_set.h"

#include "common/log.h"
#include "storage/map_queries.h"

namespace dcfs::storage {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kReleasePollInterval = 50ms;
constexpr Duration kRestoreRetryDelay = 5s;

// A timeout damages nothing, and one stalled controller can cause it on many drives at once. A device that is missing
// at the start may be attached later.
bool can_return_intact(const DriveState& state) {
  return state.failure.get_code() == (state.format_id == 0 ? ErrorCode::kNotFound : ErrorCode::kUnavailable);
}

}  // namespace

DriveSet::DriveSet(ClusterClient& cluster, const StorageOptions& options, DriveDirectory& directory, DriveStates states,
                   std::function<void()> on_state_change)
    : cluster_(cluster),
      options_(options),
      directory_(directory),
      states_(std::move(states)),
      on_state_change_(std::move(on_state_change)),
      is_reformat_requested_(options.drives.size()) {
  for (const auto& [index, state] : states_) {
    directory_.set_format_id(index, state.format_id);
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
  return drive;
}

bool DriveSet::is_map_current() const {
  return registration_epoch_ && cluster_.get_map().get_epoch() >= *registration_epoch_;
}

void DriveSet::set_registration_epoch(uint64_t epoch) {
  if (registration_epoch_) return;
  registration_epoch_ = epoch;
  registered_.notify_all();
}

Task<bool> DriveSet::wait_for_current_map(TimePoint deadline, std::function<bool()> predicate) {
  while (!registration_epoch_) {
    if (!co_await registered_.wait_until(deadline)) co_return false;
  }
  co_return co_await wait_for_map(cluster_, deadline, [&] { return is_map_current() && predicate(); });
}

void DriveSet::request_reformat(uint32_t index) {
  if (!states_.at(index).failure.is_ok()) is_reformat_requested_[index] = true;
}

Task<> DriveSet::monitor_drive(uint32_t index) {
  while (true) {
    co_await sleep_for(kCheckInterval);
    if (states_.at(index).failure.is_ok()) {
      co_await check_drive(index);
    } else if (is_reformat_requested_[index]) {
      co_await restore_drive(index, /*should_reformat=*/true);
    } else if (can_return_intact(states_.at(index))) {
      co_await restore_drive(index, /*should_reformat=*/false);
    }
  }
}

Task<> DriveSet::check_drive(uint32_t index) {
  DriveState& state = states_.at(index);
  PieceStore& store = state.drive->get_store();
  const Status check_status = co_await store.check_device();
  state.failure = store.get_failure();
  if (!check_status.is_ok() || !state.failure.is_ok()) {
    DCFS_LOG_WARNING("{} failed its check: {}", options_.describe_drive(index),
                     (state.failure.is_ok() ? check_status : state.failure).to_string());
  }
  if (!state.failure.is_ok()) on_state_change_();
}

Task<> DriveSet::restore_drive(uint32_t index, bool should_reformat) {
  // The device is opened exclusively, so the old handle has to be closed first.
  const std::weak_ptr<LocalDrive> old_drive = std::exchange(states_.at(index).drive, nullptr);
  while (!old_drive.expired()) co_await sleep_for(kReleasePollInterval);

  const char* action = should_reformat ? "reformatted" : "reopened";
  const uint64_t format_id = states_.at(index).format_id;
  auto state = co_await (should_reformat ? reformat_drive(cluster_.get_map(), options_, directory_, index, format_id)
                                         : reopen_drive(options_, directory_, index, format_id));
  if (should_reformat || state.is_ok()) is_reformat_requested_[index] = false;
  if (!state.is_ok()) {
    const std::string error = state.get_status().to_string();
    if (std::exchange(restore_errors_[index], error) != error) {
      DCFS_LOG_WARNING("{} cannot be {}: {}", options_.describe_drive(index), action, error);
    }
    co_await sleep_for(kRestoreRetryDelay);
    co_return;
  }
  DCFS_LOG_INFO("{} was {}", options_.describe_drive(index), action);
  restore_errors_.erase(index);
  directory_.set_format_id(index, state->format_id);
  states_.at(index) = *std::move(state);
  on_state_change_();
}

}  // namespace dcfs::storage
