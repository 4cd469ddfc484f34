#pragma once

#include <functional>

#include "common/files.h"

namespace dcfs::fuse {

// Returns a descriptor of a file of `size` zeros. Each write to it calls `handle_write` with its offset, and fails
// with the resulting errno unless that is 0.
//
// The file is the root of a FUSE connection without a mount point. A thread serves it until the file is released, and
// calls `handle_write`. That thread has the only descriptor of the connection, so the death of the process ends any
// wait of another thread for the file. Of the other descriptors, it keeps a copy of `handler_descriptor`.
Result<UniqueDescriptor> create_notifying_file(uint64_t size, int handler_descriptor,
                                               std::function<int(uint64_t offset)> handle_write);

}  // namespace dcfs::fuse
