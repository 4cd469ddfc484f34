#pragma once

#include "common/buffer.h"
#include "fuse/coherence/calls/call_classifier.h"

namespace dcfs::fuse {

// What the caller's submissions to io_submit(2) or io_uring tell about a WRITE. Those of io_uring stay in its queue
// after their completion, until the application reuses the entry. So a submission counts only if its buffer has the
// bytes of the request.
struct SubmittedWrites {
  bool has_positional_write = false;  // One writes these bytes at this offset, or the thread splices to the file.
  uint64_t max_append_length = 0;     // Of the appends that start with these bytes.
  bool is_submission_gone = false;    // The thread can be traced, but shows no call that can have sent the request.
};

// Blocks like get_call_segments(). Finds nothing if the thread cannot be traced.
SubmittedWrites find_submitted_writes(const Transfer& transfer, const Buffer& payload);
// For a write at its offset whose thread waits for a page. False unless the thread may be submitting a vectored write
// that continues after `transfer`. Returns nothing if the thread is runnable again. It blocks in the same way.
std::optional<bool> may_have_unsent_vectors(const Transfer& transfer, const Buffer& payload);

}  // namespace dcfs::fuse
