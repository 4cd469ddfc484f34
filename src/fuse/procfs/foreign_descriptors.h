#pragma once

#include "common/files.h"
#include "fuse/procfs/thread_inspection.h"

// The ways to reach a mount's inodes without its mount point.
namespace dcfs::fuse {

// Omits the calling process, whose threads have descriptors that no application uses.
std::vector<uint32_t> list_other_processes();
// Sends no request to any FUSE file system.
std::vector<ProcessDescriptor> list_descriptors_on_device(uint32_t process_id, dev_t device);
// Needs the right to trace the process. The result is invalid on failure.
UniqueDescriptor duplicate_descriptor(ProcessDescriptor descriptor);
// Duplicates each descriptor of `inode` in the table of a thread, and closes the copy. Returns their number, or nothing
// if one cannot be duplicated. Blocks until the mount has answered each FLUSH.
std::optional<size_t> close_descriptor_copies(uint32_t process_id, uint32_t thread_id, dev_t device, InodeId inode);
// Opens a node that the kernel has cached, on the mount of `mount_descriptor`. Needs CAP_DAC_READ_SEARCH.
UniqueDescriptor open_node(int mount_descriptor, uint64_t node, int flags);

}  // namespace dcfs::fuse
