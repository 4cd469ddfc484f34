#pragma once

#include <optional>

#include "admin/recovery/piece_search.h"
#include "admin/recovery/remote_export.h"

// A survivor that is newer than the backup can refer to copies that a later compaction has freed, while the backup's
// stripes are still pinned. A file that is the same in both then takes the backup's extents. See docs/recovery.md.
namespace dcfs::recovery {

struct FallbackSources {
  std::function<Task<Status>(PageVisitor)> read_survivor;
  std::function<Task<Status>(PageVisitor)> read_backup;
  std::function<Task<Result<std::set<StripeId>>>(std::vector<proto::Stripe>)> find_readable_stripes;
  uint64_t survivor_log_index = 0;
};

struct BackupFallback {
  // Removes the keys that the fallback replaces or erases.
  void erase_changed_keys(proto::StatePage& survivor_page) const;
  // Returns the keys that it replaces or adds.
  std::vector<proto::StatePage> list_changed_pages() const;

  std::map<std::string, std::optional<std::string>, std::less<>> changes;  // An absent value is an erasure.
  std::vector<std::string> messages;                                       // One for each file.
};

// It holds the extents of the files that were compacted since the backup in memory.
Task<Result<BackupFallback>> plan_backup_fallback(ShardId shard, FallbackSources sources);

}  // namespace dcfs::recovery
