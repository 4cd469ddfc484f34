#pragma once

#include <filesystem>

#include "common/files.h"
#include "fuse/mount_options.h"

namespace dcfs::fuse {

// Mounts a file system of the type fuseblk, the only one to which the kernel passes sync(2) and syncfs(2), and returns
// its descriptor of /dev/fuse. The block device is an empty loop device that ends with the mount. Needs Linux 6.18, the
// capabilities of root and /dev/loop-control.
Result<UniqueDescriptor> mount_on_loop_device(const std::filesystem::path& mount_point, const KernelOptions& options,
                                              uint32_t max_read_size);

// Each descriptor table with a descriptor of such a mount's connection needs one of these too. An exit would otherwise
// end the mount namespace before the connection, and wait forever for its own reply to DESTROY.
UniqueDescriptor pin_mount_namespace();

}  // namespace dcfs::fuse
