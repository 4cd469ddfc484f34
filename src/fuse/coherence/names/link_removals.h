#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <unordered_map>

#include "client/file_system.h"

namespace dcfs::fuse {

// Tracks the removals of links that the kernel has yet to subtract from its cached link counts.
//
// It does that when the removing thread next runs, even if another reply has already included the removal. A count of 0
// then makes it refuse link(2).
class LinkRemovals {
 public:
  explicit LinkRemovals(FileSystem& file_system) : file_system_(file_system) {}

  void record_lookup(pid_t thread, const Result<proto::Attributes>& attributes);
  // For a request that removes or replaces the name that `thread` has last looked up. Keep the result until its reply.
  Task<Result<std::shared_ptr<void>>> begin_removal(pid_t thread);
  // Returns the link count that the kernel must keep, if that in `attributes` is lower.
  std::optional<uint32_t> find_required_count(const proto::Attributes& attributes, pid_t thread);

 private:
  friend class StateSerializer;

  struct Removal {
    pid_t thread = 0;
    uint32_t link_count = 0;                 // Before it.
    std::optional<Duration> reply_cpu_time;  // Of the thread.
  };

  static bool is_subtracted(const Removal& removal);

  FileSystem& file_system_;
  std::unordered_map<pid_t, InodeId> linked_inodes_;  // By thread, if its last lookup has found several links.
  // The kernel locks the inode for a removal, so each has one at a time.
  std::unordered_map<InodeId, std::shared_ptr<Removal>> removals_;
};

}  // namespace dcfs::fuse
