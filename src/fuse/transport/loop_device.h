#pragma once

#include "common/files.h"

// Loop devices that are detached when their last descriptor and mount have ended. They need root and /dev/loop-control.
namespace dcfs::fuse {

Result<UniqueDescriptor> attach_loop_device(int backing_file);
// The device is writable, but the descriptor is not.
Result<UniqueDescriptor> attach_empty_loop_device();

}  // namespace dcfs::fuse
