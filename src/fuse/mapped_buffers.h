#pragma once

#include "common/buffer.h"
#include "fuse/call_classifier.h"

namespace dcfs::fuse {

// If the buffer of a read is a shared mapping, stores `data` there through the caller's address space. Call it just
// before the reply. It does nothing if the call cannot be inspected.
//
// The kernel pins the buffer's pages when it sends the request, and copies the reply to those. An invalidation of the
// mapped file, as by each mmap(2) of it, ignores pins, so the reply alone can land in pages that have left the file.
Task<> store_in_mapped_buffer(Transfer transfer, BufferChain data, Semaphore& workers);

}  // namespace dcfs::fuse
