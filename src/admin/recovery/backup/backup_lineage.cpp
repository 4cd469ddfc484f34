#include "admin/recovery/backup/backup_lineage.h"

#include "cluster/recovery/lineage.h"
#include "kv/memory_store.h"
#include "manager/state/manager_state.h"

namespace dcfs::recovery {

Result<BackupLineage> read_lineage(const BackupReader* backup) {
  if (backup == nullptr) return BackupLineage();
  MemoryStore store;
  for (BackupReader::Cursor cursor = backup->get_start(kManagerRaftGroup);;) {
    DCFS_ASSIGN_OR_RETURN(const std::optional<proto::StatePage> page, backup->read_page(kManagerRaftGroup, cursor));
    if (!page) break;
    store.add_page(*page);
  }
  const manager::ManagerState state(store);
  return BackupLineage{find_lineage_id(state.get_map()), list_shard_lineages(state.get_map())};
}

bool is_foreign_backup(const std::filesystem::path& path, const ClusterId& cluster_id, const ClusterMap& map) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  const Result<BackupReader> backup = BackupReader::open(path);
  if (!backup.is_ok()) return backup.get_code() == ErrorCode::kInvalidArgument;
  if (backup->get_header().cluster_id() != cluster_id) return true;
  const Result<BackupLineage> stored = read_lineage(&*backup);
  if (!stored.is_ok() || !stored->id) return false;
  const Lineage lineage = get_lineage(map);
  return lineage.is_rehearsal ? lineage.id != *stored->id : !lineage.descends_from(*stored->id);
}

}  // namespace dcfs::recovery
