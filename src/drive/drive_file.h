#pragma once

#include <filesystem>

#include "common/status.h"
#include "drive/block_device.h"

// What a drive file requires of the file system below it.
namespace dcfs::drive {

// Returns kInvalidArgument if `path` is, or would be created as, a file on a FUSE or network file system. A call such
// as stat() can block there for ever, and with it the thread that serves other drives.
Status check_file_system_type(const std::filesystem::path& path);

// Allocates the first `size` bytes of the open regular file, whose size and contents stay. Returns kNoSpace, and
// allocates nothing, if less than `min_free_fraction` of the file system would remain free.
Status allocate_file(int descriptor, uint64_t size, double min_free_fraction);

// Returns nothing if the file system of the open regular file has no size limit, or does not answer.
std::optional<SparseSpace> measure_file_space(int descriptor);

}  // namespace dcfs::drive
