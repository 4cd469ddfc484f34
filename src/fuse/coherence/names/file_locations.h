#pragma once

#include <set>
#include <unordered_map>

#include "fuse/coherence/names/directory_nodes.h"

namespace dcfs::fuse {

// Tracks the inode of each kernel entry that is not a directory. It stores a 64-bit hash instead of each location,
// because the kernel can cache millions of them.
class FileLocations {
 public:
  using Location = DirectoryNodes::Location;

  explicit FileLocations(client::RestartLog& restart_log) : restart_log_(restart_log) {}

  // Returns the inode of the last reply or rename for `location`, or 0.
  InodeId find_inode(const Location& location) const;
  // An `inode` of 0 erases the location.
  void set_inode(const Location& location, InodeId inode);
  // Follows a successful rename through this mount.
  void record_rename(const Location& source, const Location& target, bool is_exchange);
  // Call it when the kernel has evicted `inode`.
  void erase_inode(InodeId inode);

 private:
  friend class StateSerializer;

  void set_inode_by_hash(uint64_t location_hash, InodeId inode);

  client::RestartLog& restart_log_;
  std::unordered_map<uint64_t, InodeId> inodes_by_hash_;
  std::set<std::pair<InodeId, uint64_t>> hashes_by_inode_;
};

}  // namespace dcfs::fuse
