#pragma once

#include "client/file_types.h"
#include "fuse/request.h"

namespace dcfs::fuse {

// Describes the thread of `request`. A lock is its own if its process has set it, or has the file open and is the
// process that opened the lock's descriptor or one of its descendants, as with flock(1).
Caller make_caller(const Request& request, FileHandle handle = 0);

}  // namespace dcfs::fuse
