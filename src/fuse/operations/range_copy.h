#pragma once

#include <functional>

#include "client/file_system.h"

namespace dcfs::fuse {

// A call of copy_file_range(2) within one mount, as made by cp(1). The kernel's own fallback reads through the page
// cache and writes 64 KiB at a time.
struct RangeCopy {
  FileHandle source = 0;
  uint64_t source_offset = 0;
  FileHandle target = 0;
  uint64_t target_offset = 0;
  uint64_t length = 0;
  Caller caller;
};

// False if `copy` is better left to that fallback. `target_size` is the size of its target.
bool should_copy_in_client(const RangeCopy& copy, uint64_t target_size);

// Returns the number of bytes copied, which are durable. It is short at the end of the source, on a full cluster, and
// once `is_interrupted()`.
Task<Result<uint64_t>> copy_in_client(FileSystem& file_system, RangeCopy copy, FileWriteOptions options,
                                      std::function<bool()> is_interrupted);

}  // namespace dcfs::fuse
