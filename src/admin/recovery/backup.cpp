#include "admin/recovery/backup.h"

#include "admin/recovery/backup_file.h"
#include "admin/recovery/remote_export.h"

namespace dcfs::recovery {
namespace {

constexpr Duration kShardTimeout = 1min;

Task<Result<BackupSummary>> write_backup(const std::vector<RemoteExport>& exports, const ClusterId& cluster_id,
                                         const std::filesystem::path& path) {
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

uint64_t get_log_index(const std::vector<RemoteExport>& exports, ShardId shard) {
  return exports[get_raft_group_of_shard(shard)].position.index();
}

}  // namespace

Task<Result<BackupSummary>> back_up_metadata(ClusterClient& cluster, ClusterId cluster_id, std::filesystem::path path) {
  const auto protect_stripes = [&](const std::vector<RemoteExport>& exports) {
    return call_shards<proto::ProtectBackup>(cluster, exports.size() - 1, [&exports](ShardId shard, auto& request) {
      request.set_backup_log_index(get_log_index(exports, shard));
    });
  };
  DCFS_CO_ASSIGN_OR_RETURN(const auto exports, co_await open_consistent_exports(cluster, protect_stripes));
  TaskScope renewals;
  renewals.spawn(keep_exports_open(exports));
  Result<BackupSummary> summary = co_await write_backup(exports, cluster_id, path);
  co_await close_exports(exports);
  DCFS_CO_RETURN_IF_ERROR(summary);
  // The previous backup was the latest until now.
  const Status released =
      co_await call_shards<proto::ReleaseBackupPins>(cluster, summary->shard_count, [&](ShardId shard, auto& request) {
        request.mutable_release()->set_last_log_index(get_log_index(exports, shard));
      });
  DCFS_CO_RETURN_IF_ERROR(released.add_context("the backup is complete, but the previous one still pins stripes"));
  co_return summary;
}

Task<Status> release_backup(ClusterClient& cluster) {
  return call_shards<proto::ReleaseBackupPins>(
      cluster, cluster.get_map().get_shard_count(), [](ShardId, auto& request) {
        request.mutable_release()->set_last_log_index(std::numeric_limits<uint64_t>::max());
        request.mutable_release()->set_ends_protection(true);
      });
}

}  // namespace dcfs::recovery
