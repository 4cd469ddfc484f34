#pragma once

#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

// Returns a call of a 32-bit program with the number and the argument order of its native equivalent. If the mount
// inspects no such call, the number is that of none. Only i386 is converted, and any other call keeps `is_32_bit`.
SystemCall convert_compat_call(SystemCall call);

}  // namespace dcfs::fuse
