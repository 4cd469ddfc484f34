#pragma once

#include <optional>
#include <unordered_map>

#include "fuse/coherence/directory_nodes.h"

namespace dcfs::fuse {

// Recognizes the lookup of a rename's target.
//
// The kernel derives a rename's result from its two lookups, between which another client can rename. If they give one
// node, it returns 0 without a request. A path walk sends GETATTR before each LOOKUP, so only a rename looks up two
// names in a row.
class RenameDetector {
 public:
  struct Source {
    DirectoryNodes::Location location;
    InodeId inode = 0;  // 0 if the lookup has failed.
  };

  // Returns the source if `location` is a rename's target.
  std::optional<Source> record_lookup(pid_t thread, const DirectoryNodes::Location& location, InodeId inode);
  void record_attribute_request(pid_t thread);

 private:
  friend class StateSerializer;

  // The first name that each thread has looked up since its last GETATTR, with the latest result for that name.
  std::unordered_map<pid_t, Source> first_lookups_;
  // A thread that exits leaves its entry behind, so the entries age through this map.
  std::unordered_map<pid_t, Source> older_lookups_;
};

}  // namespace dcfs::fuse
