#pragma once

#include <vector>

#include "client/types/file_types.h"
#include "cluster/files/file_range.h"

namespace dcfs {

// What the kernel keeps when the process of a mount crashes.
struct KernelState {
  struct Handle {
    FileHandle id = 0;
    InodeId inode = 0;
    OpenFlags flags = {};
  };
  struct Pages {
    InodeId inode = 0;
    Range range;
    bool may_be_dirty = false;
  };

  std::vector<Handle> handles;
  std::vector<Pages> pages;
};

}  // namespace dcfs
