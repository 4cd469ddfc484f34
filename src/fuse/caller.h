#pragma once

#include <map>
#include <memory>

#include "client/file_types.h"
#include "fuse/request.h"

namespace dcfs::fuse {

struct MountState;

// By inode and file handle, the process that has opened it. Its thread may have exited since.
using OpenerProcessIds = std::map<std::pair<InodeId, FileHandle>, uint32_t>;

// Describes the thread of `request`. A lock is its own if its process has set it, or may have inherited the lock's
// descriptor, as with flock(1). That holds for each process that has the file open, unless other handles that it or
// its ancestors have opened account for all of its descriptors, or the lock's opener still has it and shares none of
// them.
Caller make_caller(const Request& request, const MountState& state, FileHandle handle = 0);

}  // namespace dcfs::fuse
