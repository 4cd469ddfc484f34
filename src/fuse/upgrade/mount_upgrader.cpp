#include "fuse/upgrade/mount_upgrader.h"

#include "common/log.h"
#include "common/scope_exit.h"
#include "fuse/procfs/thread_inspection.h"
#include "fuse/upgrade/mount_tables.h"
#include "fuse/upgrade/upgrade_request.h"

namespace dcfs::fuse {

MountUpgrader::MountUpgrader(RequestServer& server, FileSystem& file_system, Channel& channel,
                             const SupervisorProcess& supervisor, UpgradeOptions options)
    : server_(server),
      file_system_(file_system),
      channel_(channel),
      supervisor_(supervisor),
      options_(options),
      gate_(std::bind_front(&Channel::dispatch_saved_request, &channel), [&server](const fuse_in_header& request) {
        return is_call_in_progress(server, request) || is_own_thread(request.pid);
      }) {
  channel.set_filter(this);
}

void MountUpgrader::finish_upgrade(const InheritedMount& mount) {
  channel_.reply_by_id(mount.upgrade_request_id, 0, make_upgrade_reply({}));
  for (const std::string& request : mount.deferred_requests) channel_.filter_and_dispatch(request);
}

void MountUpgrader::shut_down() {
  is_shut_down_ = true;
  tasks_.cancel();
  if (request_id_ != 0) fail_upgrade({ErrorCode::kShutDown, "the mount is stopping"});
}

bool MountUpgrader::try_take_request(std::string_view request) {
  if (!is_upgrade_request(request)) return gate_.try_defer_request(request);
  const auto header = read_request_field<fuse_in_header>(request);
  if (const Status status = start_upgrade(header); !status.is_ok()) {
    channel_.reply_by_id(header.unique, 0, make_upgrade_reply(status));
  }
  return true;
}

Status MountUpgrader::start_upgrade(const fuse_in_header& request) {
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor executable,
                        open_caller_executable(request, channel_.get_mount_point().get_device()));
  if (is_shut_down_) return {ErrorCode::kShutDown, "the mount is stopping"};
  if (request_id_ != 0) return {ErrorCode::kBusy, "another upgrade is in progress"};
  request_id_ = request.unique;
  DCFS_LOG_INFO("thread {} has requested an upgrade to its program", request.pid);
  tasks_.spawn(report_failure(run_upgrade(std::move(executable))));
  return {};
}

Task<> MountUpgrader::report_failure(Task<Status> upgrade) {
  const Status cause = co_await upgrade;
  co_await file_system_.set_pausing(false);
  fail_upgrade(cause);
}

void MountUpgrader::fail_upgrade(const Status& cause) {
  DCFS_LOG_WARNING("the upgrade has failed: {}", cause.get_message());
  channel_.reply_by_id(std::exchange(request_id_, 0), 0, make_upgrade_reply(cause));
}

Task<Status> MountUpgrader::run_upgrade(UniqueDescriptor executable) {
  const auto make_timeout_error = [](std::string_view step, Duration timeout) {
    return make_error(ErrorCode::kTimeout, "timeout after {}: {}", format_duration(timeout), step);
  };
  gate_.track_lookups();
  const client::ScopeExit open_gate([this] { gate_.open(); });
  const std::optional<Status> dry_run_status = co_await run_with_deadline(
      run_dry_run(executable.get(), {.lineage_id = options_.lineage_id, .channel = channel_.get_state()}),
      get_time() + options_.dry_run_timeout);
  if (!dry_run_status) co_return make_timeout_error("the dry run has not ended", options_.dry_run_timeout);
  DCFS_CO_RETURN_IF_ERROR(*dry_run_status);

  const TimePoint deadline = get_time() + options_.quiescence_timeout;
  SyncDevice* sync_device = channel_.get_sync_device();
  const client::ScopeExit resume_syncs([&] {
    if (sync_device != nullptr) sync_device->resume();
  });
  if (sync_device != nullptr) {
    const std::optional<Status> status = co_await run_with_deadline(sync_device->suspend(), deadline);
    if (!status) co_return make_timeout_error("a sync is in progress", options_.quiescence_timeout);
    DCFS_CO_RETURN_IF_ERROR(*status);
  }

  gate_.close();
  const std::shared_ptr<void> suspension = suspend_optional_notifications(server_);
  TaskScope commits;
  Duration batch_interval = options_.min_batch_interval;
  TimePoint batch_time = get_time() + batch_interval;
  for (bool is_pause_announced = false;;) {
    const Status table_status = check_tables_quiescent(server_);
    const Status status = table_status.is_ok() ? file_system_.check_quiescent() : table_status;
    if (status.is_ok()) {
      if (std::exchange(is_pause_announced, true)) co_return replace_program(executable.get());
      co_await file_system_.prepare_upgrade();
      continue;
    }
    if (get_time() >= deadline) co_return make_timeout_error(status.get_message(), options_.quiescence_timeout);
    if (commits.get_task_count() == 0) {
      // The handles keep any error, and the new program reports it.
      commits.spawn([this]() -> Task<> { std::ignore = co_await file_system_.sync_all(/*is_seen=*/false); });
    }
    // A commit waits for no request.
    if (!table_status.is_ok() && get_time() >= batch_time) {
      gate_.dispatch_batch();
      batch_interval = std::min(2 * batch_interval, options_.max_batch_interval);
      batch_time = get_time() + batch_interval;
    }
    co_await sleep_for(options_.poll_interval);
  }
}

Status MountUpgrader::replace_program(int executable) {
  InheritedMount mount{.lineage_id = options_.lineage_id,
                       .channel = channel_.get_state(),
                       .supervisor_id = supervisor_.get_process_id(),
                       .supervisor_lifetime_descriptor = supervisor_.get_lifetime_descriptor(),
                       .upgrade_request_id = request_id_,
                       .client_state = file_system_.save_state(),
                       .tables = save_tables(server_)};
  mount.deferred_requests.assign(gate_.get_deferred_requests().begin(), gate_.get_deferred_requests().end());
  const std::unique_lock<std::mutex> reader_lock = channel_.suspend_reading(mount.deferred_requests);
  return execute_successor(executable, std::move(mount));
}

}  // namespace dcfs::fuse
