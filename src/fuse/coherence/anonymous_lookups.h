#pragma once

#include <map>
#include <set>

#include "fuse/coherence/directory_nodes.h"

namespace dcfs::fuse {

// Tracks the possible sources of renames by the threads outside the PID namespace. Those all have the id 0, so their
// requests interleave in RenameDetector.
//
// Nearly every other call follows its lookup with a GETATTR of the inode. So an inode with more lookups than those may
// be the source of a rename that has yet to look up its target.
class AnonymousLookups {
 public:
  using Location = DirectoryNodes::Location;

  // For a reply with the inode's own node.
  void record_lookup(InodeId inode, const Location& location);
  void record_attribute_read(InodeId inode);
  // Call it when no rename of `inode` can be between its lookups: another call has locked the directory since the move.
  void erase_inode(InodeId inode) { inodes_.erase(inode); }
  // Returns the names from which a rename of `inode` to `target` may be in progress.
  std::set<Location> list_sources(InodeId inode, const Location& target) const;

 private:
  struct Lookups {
    uint64_t unmatched_count = 0;
    std::set<Location> locations;
  };

  std::map<InodeId, Lookups> inodes_;
};

}  // namespace dcfs::fuse
