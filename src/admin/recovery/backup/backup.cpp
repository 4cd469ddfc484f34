#include "admin/recovery/backup/backup.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/param.h>

#include "admin/bootstrap.h"
#include "admin/recovery/backup/backup_file.h"
#include "admin/recovery/backup/backup_lineage.h"
#include "admin/recovery/drive_marks.h"
#include "admin/recovery/import/remote_export.h"
#include "admin/recovery/repair/recovery_check.h"
#include "cluster/recovery/backup_time.h"
#include "cluster/recovery/generation.h"
#include "common/timeouts.h"
#include "proto/monitoring.pb.h"

namespace dcfs::recovery {
namespace {

constexpr Duration kShardTimeout = 1min;
constexpr Duration kLockTimeout = 1min;

uint64_t get_log_index(const std::vector<RemoteExport>& exports, ShardId shard) {
  return exports[get_raft_group_of_shard(shard)].position.index();
}

// Keeps an older snapshot from replacing a newer one.
Task<Result<UniqueDescriptor>> lock_directory(std::filesystem::path path) {
  DCFS_CO_ASSIGN_OR_RETURN(UniqueDescriptor directory, open_descriptor(path, O_RDONLY | O_DIRECTORY));
  for (const TimePoint deadline = get_time() + kLockTimeout; ::flock(directory.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (errno != EWOULDBLOCK) co_return make_system_error(errno, fmt::format("cannot lock {}", path.string()));
    if (get_time() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "another backup is being written to {}", path.string());
    co_await sleep_for(timeouts::kRetryDelay);
  }
  co_return directory;
}

Task<Status> check_pins_remain(ClusterClient& cluster, const std::vector<RemoteExport>& exports) {
  for (ShardId shard = 0; shard + 1 < exports.size(); ++shard) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto statistics, co_await fetch_shard_statistics(cluster, shard));
    if (statistics.released_log_index() > get_log_index(exports, shard)) {
      co_return Status(ErrorCode::kStaleVersion,
                       "a newer backup or release-backup has freed stripes that this backup refers to: back up again");
    }
  }
  co_return Status();
}

Task<Result<BackupSummary>> write_backup(ClusterClient& cluster, const std::vector<RemoteExport>& exports,
                                         const ClusterId& cluster_id, const std::filesystem::path& path) {
  proto::BackupRecord::Header header;
  header.set_cluster_id(cluster_id);
  header.set_wall_time_ns(Executor::get_current().get_wall_time());
  for (const RemoteExport& source : exports) {
    proto::BackupRecord::Group& group = *header.add_groups();
    group.set_raft_group_id(source.raft_group);
    *group.mutable_position() = source.position;
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto writer, BackupWriter::create(path, header));
  for (const RemoteExport& source : exports) {
    DCFS_CO_RETURN_IF_ERROR(co_await source.visit_pages([&](proto::StatePage page) -> Task<Status> {
      co_return writer->add_page(source.raft_group, std::move(page));
    }));
  }
  DCFS_CO_RETURN_IF_ERROR(writer->sync());
  DCFS_CO_RETURN_IF_ERROR(co_await check_pins_remain(cluster, exports));
  DCFS_CO_RETURN_IF_ERROR(writer->finish());
  co_return BackupSummary{static_cast<uint32_t>(exports.size() - 1), writer->get_pair_count(),
                          writer->get_byte_count()};
}

// Calls `Method` on every shard's leader at once. Returns the first error.
template <typename Method>
Task<Status> call_shards(ClusterClient& cluster, ShardId shard_count,
                         std::function<void(ShardId, typename Method::Request&)> fill_request) {
  std::vector<Task<Result<typename Method::Response>>> calls;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    typename Method::Request request;
    request.mutable_header()->set_shard_id(shard);
    fill_request(shard, request);
    calls.push_back(cluster.call_leader<Method>(get_raft_group_of_shard(shard), std::move(request), kShardTimeout));
  }
  for (const auto& response : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(response);
  co_return Status();
}

// Returns why the cluster's metadata may be worse than that of the previous backup, or an empty string.
Task<Result<std::string>> describe_unchecked_state(ClusterClient& cluster) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kLongCallTimeout));
  if (!co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kLongCallTimeout))
    co_return make_error(ErrorCode::kUnavailable, "no server has map epoch {}", status.map_epoch());
  if (is_garbage_collection_off(cluster.get_map()))
    co_return std::string("garbage collection is off after a recovery or a loss of metadata");
  if (!cluster.get_map().has_feature(features::kDeletionWitnesses)) co_return std::string();
  const auto confirmation =
      co_await cluster.call_leader<proto::ConfirmDeletions>(kManagerRaftGroup, {}, timeouts::kLongCallTimeout);
  // A manager before release 0.5.0 confirms only to servers.
  const bool is_confirmed = confirmation.get_code() == ErrorCode::kPermissionDenied
                                ? status.deletion_suspension().empty()
                                : confirmation.is_ok();
  co_return std::string(is_confirmed ? "" : "too few servers confirm that no recovery has superseded the metadata");
}

}  // namespace

// The rename would replace a link, and leave its target with a backup whose pins are released.
std::filesystem::path resolve_backup_path(std::filesystem::path path) {
  std::error_code error;
  for (int count = 0; count < MAXSYMLINKS && std::filesystem::is_symlink(path, error); ++count)
    path = path.parent_path() / std::filesystem::read_symlink(path, error);
  return path;
}

Task<Result<BackupSummary>> back_up_metadata(ClusterClient& cluster, ClusterId cluster_id, std::filesystem::path path) {
  path = resolve_backup_path(std::move(path));
  const Result<UniqueDescriptor> lock = co_await lock_directory(std::filesystem::absolute(path).parent_path());
  DCFS_CO_RETURN_IF_ERROR(lock.get_status().add_context(fmt::format("cannot create {}", path.string())));
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kLongCallTimeout));
  if (!status.shards_awaiting_repair().empty())
    co_return Status(ErrorCode::kUnavailable, describe_unfinished_recovery(status.shards_awaiting_repair(0)));
  DCFS_CO_RETURN_IF_ERROR(co_await cluster.wait_for_map(timeouts::kLongCallTimeout));
  if (is_foreign_backup(path, cluster_id, cluster.get_map())) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "{} was not replaced, because it is no backup, or is a backup of another cluster, `dcfs init` or copy: delete "
        "it, or choose another path",
        path.string());
  }
  const auto protect_stripes = [&](const std::vector<RemoteExport>& exports) {
    return call_shards<proto::ProtectBackup>(cluster, exports.size() - 1, [&exports](ShardId shard, auto& request) {
      request.set_backup_log_index(get_log_index(exports, shard));
    });
  };
  const TimePoint snapshot_time = get_time();
  DCFS_CO_ASSIGN_OR_RETURN(const auto exports, co_await open_consistent_exports(cluster, protect_stripes));
  TaskScope renewals;
  renewals.spawn(keep_exports_open(exports));
  // It follows the snapshots, so it covers every recovery that they include.
  DCFS_CO_ASSIGN_OR_RETURN(const std::string unchecked_reason, co_await describe_unchecked_state(cluster));
  std::error_code error;
  const bool keeps_previous_file = !unchecked_reason.empty() && (std::filesystem::exists(path, error) || error);
  const std::filesystem::path output_path = keeps_previous_file ? path.string() + ".unchecked" : path.string();
  Result<BackupSummary> summary = co_await write_backup(cluster, exports, cluster_id, output_path);
  co_await close_exports(exports);
  DCFS_CO_RETURN_IF_ERROR(summary);
  if (keeps_previous_file) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{} was not replaced, because {}: see `dcfs status`. The new backup is {}", path.string(),
                         unchecked_reason, output_path.string());
  }
  const Status marked = co_await mark_backup(cluster, exports, status.map_epoch());
  DCFS_CO_RETURN_IF_ERROR(marked.add_context("the backup is complete, but no data drive has recorded it"));
  if (!unchecked_reason.empty()) co_return summary;
  // The previous backup was the latest until now.
  const Status released =
      co_await call_shards<proto::ReleaseBackupPins>(cluster, summary->shard_count, [&](ShardId shard, auto& request) {
        request.mutable_release()->set_last_log_index(get_log_index(exports, shard));
      });
  DCFS_CO_RETURN_IF_ERROR(released.add_context("the backup is complete, but the previous one still pins stripes"));
  DCFS_CO_RETURN_IF_ERROR(co_await check_pins_remain(cluster, exports));
  if (!decode_feature_level(status.feature_level()).has_feature(features::kBackupTime)) co_return summary;
  proto::RecordBackup::Request record;
  record.set_age_ms((get_time() - snapshot_time) / 1ms);
  const auto recorded = co_await cluster.call_leader<proto::RecordBackup>(kManagerRaftGroup, record, kShardTimeout);
  DCFS_CO_RETURN_IF_ERROR(recorded.get_status().add_context("the backup is complete, but the status may not show it"));
  co_return summary;
}

Task<Status> release_backup(ClusterClient& cluster) {
  DCFS_CO_RETURN_IF_ERROR(co_await clear_backup_time(cluster, kShardTimeout));
  co_return co_await call_shards<proto::ReleaseBackupPins>(
      cluster, cluster.get_map().get_shard_count(), [](ShardId, auto& request) {
        request.mutable_release()->set_last_log_index(std::numeric_limits<uint64_t>::max());
        request.mutable_release()->set_ends_protection(true);
      });
}

}  // namespace dcfs::recovery
