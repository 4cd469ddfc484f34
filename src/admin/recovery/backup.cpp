#include "admin/recovery/backup.h"

#include "admin/recovery/backup_file.h"
#include "admin/recovery/remote_export.h"

namespace dcfs::recovery {
namespace {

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

}  // namespace

Task<Result<BackupSummary>> back_up_metadata(ClusterClient& cluster, ClusterId cluster_id, std::filesystem::path path) {
  DCFS_CO_ASSIGN_OR_RETURN(const std::vector<RemoteExport> exports, co_await open_consistent_exports(cluster));
  TaskScope renewals;
  renewals.spawn(keep_exports_open(exports));
  Result<BackupSummary> summary = co_await write_backup(exports, cluster_id, path);
  co_await close_exports(exports);
  co_return summary;
}

}  // namespace dcfs::recovery
