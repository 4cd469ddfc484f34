// Keeps the retention clock in the log, and restarts the retention after a recovery.
#include <sys/stat.h>

#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/namespace_plan.h"
#include "metadata/leader/trash/trash.h"

namespace dcfs::metadata {
namespace {

using proto::RestartTrashRetention;
using proto::TrashRecord;

// The retention clock and each entry's start on it are logged. Below it, each new leader restarts the retention.
constexpr Feature kRetentionClock{5};

constexpr Duration kMinLoggingInterval = 1s;
constexpr Duration kMaxLoggingInterval = 1min;
constexpr int kMaxScannedEntriesPerPage = 256;

// A change of the leader lengthens the retention by up to this interval.
Duration choose_logging_interval(const VolumeTable& volumes) {
  Duration interval = kMaxLoggingInterval;
  for (const auto& [id, volume] : volumes.records) {
    interval = std::min(interval, get_trash_retention(volume.settings()) / 100);
  }
  return interval;
}

Task<Status> log_clock(Leadership& leadership) {
  proto::ShardCommand command;
  *command.mutable_advance_retention_clock() = leadership.volumes.trash.read_clock();
  co_return (co_await leadership.propose(std::move(command))).get_status();
}

Task<Status> log_clock_if_outdated(Leadership& leadership) {
  const int64_t logged_time_ns = read_shard_record(leadership.get_state()).retention_clock().time_ns();
  const Duration lag = (leadership.volumes.trash.read_clock().time_ns() - logged_time_ns) * 1ns;
  if (lag < std::max(choose_logging_interval(leadership.volumes), kMinLoggingInterval / 2)) co_return Status();
  co_return co_await log_clock(leadership);
}

Task<Status> stamp_entries(Leadership& leadership) {
  const TrashTable& trash = leadership.volumes.trash;
  DCFS_CO_RETURN_IF_ERROR(co_await log_clock_if_outdated(leadership));
  while (!trash.unstamped_names.empty()) {
    const std::string name = *trash.unstamped_names.begin();
    DCFS_CO_RETURN_IF_ERROR(co_await edit_trash_record(leadership, name, [&](TrashRecord& record) {
      record.set_retention_start_ns(trash.get_retention_start_ns(name));
    }));
    DCFS_CO_RETURN_IF_ERROR(co_await log_clock_if_outdated(leadership));
  }
  co_return Status();
}

// The lock orders it after a purger that found the entry expired before the restart.
Task<Status> stop_purge(Leadership& leadership, const std::string& name, RestartTrashRetention::Response& response) {
  const KeyedMutex::Guard guard = co_await lock_name(leadership, kTrashInode, name);
  proto::EntryRecord stored = read_entry(leadership.get_state(), kTrashInode, name);
  if (!stored.has_trash()) co_return Status();
  RestartTrashRetention::Entry& entry = *response.add_entries();
  const auto volume = leadership.volumes.records.find(leadership.volumes.trash.get_volume_id(name));
  if (volume != leadership.volumes.records.end()) entry.set_volume_name(volume->second.name());
  entry.set_id(std::string(parse_trash_name(name).id));
  set_partial(*stored.mutable_trash(), false);
  entry.set_path(stored.trash().path());
  entry.set_was_purging(stored.trash().state() == TrashRecord::PURGING);
  if (!entry.was_purging()) co_return Status();
  stored.mutable_trash()->set_state(TrashRecord::RETAINED);
  set_partial(*stored.mutable_trash(), S_ISDIR(stored.file_type()));
  co_return co_await store_trash_entry(leadership, name, stored, /*is_repair=*/true);
}

}  // namespace

Task<> log_retention_clock(Leadership& leadership) {
  TrashTable& trash = leadership.volumes.trash;
  while (true) {
    while (trash.get_entries().empty()) co_await trash.changed.wait();
    // After a failure, the next iteration repeats it.
    if (leadership.has_feature(kRetentionClock)) std::ignore = co_await stamp_entries(leadership);
    co_await sleep_for(kMinLoggingInterval);
  }
}

Response<RestartTrashRetention> handle_request(Leadership& leadership, const RestartTrashRetention::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_local_directory(leadership, kTrashInode));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  TrashTable& trash = leadership.volumes.trash;
  if (!trash.get_entries().empty()) {
    trash.restart_retention();
    if (leadership.has_feature(kRetentionClock)) DCFS_CO_RETURN_IF_ERROR(co_await log_clock(leadership));
  }
  RestartTrashRetention::Response response;
  std::string name = request.after_name();
  while (response.entries_size() < kMaxScannedEntriesPerPage) {
    const auto entry = trash.get_entries().upper_bound(name);
    if (entry == trash.get_entries().end()) break;
    name = entry->first;
    DCFS_CO_RETURN_IF_ERROR(co_await stop_purge(leadership, name, response));
  }
  response.set_last_name(name);
  co_return response;
}

}  // namespace dcfs::metadata
