#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include "client/types/file_types.h"
#include "proto/manager.pb.h"

// Conversions between the types of FileSystem and those of the system calls, for the mount and the library.
namespace dcfs {

struct stat make_stat(const proto::Attributes& attributes);
struct statvfs make_statvfs(const proto::GetCapacity::Response& capacity);
// Saturates at the years 1677 and 2262.
int64_t convert_to_nanoseconds(const timespec& time);
// Ignores O_SYNC and O_DSYNC.
OpenFlags convert_open_flags(int flags);
// Returns the permissions that opening a file with `flags` needs, as a combination of R_OK and W_OK.
int get_required_access(int flags);

}  // namespace dcfs
