#pragma once

#include <map>
#include <set>

#include "fuse/coherence/names/directory_nodes.h"
#include "runtime/async/task_scope.h"

namespace dcfs::fuse {

// Tracks the possible sources of renames by the threads outside the PID namespace. Those all have the id 0, so their
// requests interleave in RenameDetector.
//
// Nearly every other call follows its lookup with a GETATTR of the inode. So an inode with more lookups than those may
// be the source of a rename that has yet to look up its target. It does that as soon as its thread runs.
class AnonymousLookups {
 public:
  using Location = DirectoryNodes::Location;

  // For a reply with the inode's own node.
  void record_lookup(InodeId inode, const Location& location);
  void record_attribute_read(InodeId inode);
  // Call it when no rename of `inode` can be between its lookups: another call has locked the directory since the move.
  void erase_inode(InodeId inode) { inodes_.erase(inode); }
  // Measures the time in which this process runs, because a request can wait throughout its pause.
  uint64_t get_tick_count() const { return tick_count_; }
  // Returns the names from which a rename of `inode` to `target` may be in progress, for a request that has arrived at
  // `arrival_tick`.
  std::set<Location> list_sources(InodeId inode, const Location& target, uint64_t arrival_tick) const;

 private:
  struct Lookups {
    uint64_t unmatched_count = 0;
    std::map<Location, uint64_t> expiry_ticks;
  };

  Task<> count_ticks();

  std::map<InodeId, Lookups> inodes_;
  uint64_t tick_count_ = 0;
  uint64_t last_expiry_tick_ = 0;
  TaskScope ticker_;
};

}  // namespace dcfs::fuse
