#pragma once

#include <filesystem>

#include "common/files.h"
#include "fuse/transport/mount_options.h"

namespace dcfs::fuse {

// True if the kernel sends FUSE_SYNCFS to a file system of the type fuseblk. No kernel sends it to the type fuse.
bool kernel_sends_syncfs();
bool is_kernel_at_least(const char* version);

// Mounts a file system of the type fuseblk on `device`, and returns its descriptor of /dev/fuse. Needs the capabilities
// of root.
Result<UniqueDescriptor> mount_on_block_device(int device, const std::filesystem::path& mount_point,
                                               const KernelOptions& options, uint32_t max_read_size);

// Each descriptor table with a descriptor of such a mount's connection needs one of these too. An exit would otherwise
// end the mount namespace before the connection, and wait forever for its own reply to DESTROY.
UniqueDescriptor pin_mount_namespace();

}  // namespace dcfs::fuse
