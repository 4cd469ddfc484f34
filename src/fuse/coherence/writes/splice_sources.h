#pragma once

#include "fuse/coherence/calls/call_classifier.h"
#include "fuse/coherence/mount_state.h"

namespace dcfs::fuse {

// The kernel executes sendfile(2), and each copy_file_range(2) that the mount declines, as one write call for each
// 64 KiB. It releases the inode's lock between them, so a lock on the split block can wait for the next writer, and
// that writer for the block. The mount then takes the rest of the block from the call's source file.
//
// The bytes are empty if `transfer` is its last request. Returns nothing for any other call, and if they are unknown.
// `declined_copy` is the target range of the thread's last COPY_FILE_RANGE, which the kernel has cut at the size of the
// source.
Task<std::optional<SplicedBytes>> read_next_spliced_bytes(FileSystem& file_system, MountState& state, Transfer transfer,
                                                          Buffer payload, std::optional<Range> declined_copy,
                                                          Semaphore& workers);

}  // namespace dcfs::fuse
