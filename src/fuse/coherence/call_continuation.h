#pragma once

#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

// Describes a request that may be one part of a larger system call.
struct CallContinuation {
  uint64_t thread_id = 0;       // 0 for all threads outside the PID namespace of the mount.
  bool may_continue = false;    // The thread's next request may start where this one ends.
  bool will_continue = false;   // It does so unless the call is aborted. Requires `may_continue`.
  bool has_max_length = false;  // In bytes or vectors, so the call probably continues.
  bool has_source = false;     // Its next bytes are in a file, although a signal can end it. Requires `has_max_length`.
  bool is_later_part = false;  // Of an append whose earlier request had no `will_continue`.
  ThreadStatus (*get_thread_status)(uint64_t thread_id) = [](uint64_t) { return ThreadStatus(); };
  WaitSite (*get_wait_site)(uint64_t thread_id) = nullptr;  // It can block.
};

}  // namespace dcfs::fuse
