#pragma once

#include <set>
#include "client/path/path_operations.h"
#include "cluster/files/trash.h"

namespace dcfs {

// The trash, as one user sees it: root has access to all entries, and others to their own. See docs/operator/teams.md.
class TrashClient {
 public:
  using Entry = proto::ListTrash::Entry;

  TrashClient(ClusterClient& cluster, FileSystem& file_system, const Identity& identity)
      : cluster_(cluster), file_system_(file_system), identity_(identity), paths_(file_system, identity) {}

  // Returns the id of the new entry.
  Task<Result<std::string>> add_path(std::string path);
  // Returns the oldest first.
  Task<Result<std::vector<Entry>>> list_entries(VolumeId volume_id);
  Task<Result<Entry>> find_entry(VolumeId volume_id, std::string id);
  Task<Status> restore_entry(VolumeId volume_id, std::string id, std::string path);
  // The purge continues in the background.
  Task<Status> start_purge(VolumeId volume_id, std::string id);
  // Like start_purge(), but also succeeds if `entry` is purged already, as it is if a reply was lost.
  Task<Status> ensure_purge(VolumeId volume_id, Entry entry);
  // Returns the entries among `ids` that remain once none is being purged, or at `deadline`. Fails if a recovery has
  // stopped one of the purges.
  Task<Result<std::vector<Entry>>> wait_for_purges(VolumeId volume_id, std::set<std::string> ids, TimePoint deadline);

 private:
  ClusterClient& cluster_;
  FileSystem& file_system_;
  const Identity& identity_;
  library::PathOperations paths_;
};

}  // namespace dcfs
