#pragma once

#include "client/file_system.h"

namespace dcfs::fuse {

// Returns kNoSpace if the holes of the file in [offset, offset + length) certainly exceed the available space, and
// kQuotaExceeded if they exceed only the byte limit of its volume.
Task<Status> check_allocation(FileSystem& file_system, InodeId inode, uint64_t offset, uint64_t length);

}  // namespace dcfs::fuse
