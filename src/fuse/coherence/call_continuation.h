#pragma once

#include <functional>

#include "common/buffer.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

// The bytes that a copy writes between the end of its request and the end of that block, unless a signal ends it first.
struct SplicedBytes {
  Buffer bytes;
  // True if the thread sleeps in the same call, and waits for a page only if it `may_wait_for_page`. It can block.
  std::function<bool(bool may_wait_for_page)> is_call_blocked;
};

// Describes a request that may be one part of a larger system call.
struct CallContinuation {
  uint64_t thread_id = 0;       // 0 for all threads outside the PID namespace of the mount.
  bool may_continue = false;    // The thread's next request may start where this one ends.
  bool will_continue = false;   // It does so unless the call is aborted. Requires `may_continue`.
  bool has_max_length = false;  // In bytes or vectors, so the call probably continues.
  bool is_later_part = false;   // Of an append whose earlier request had no `will_continue`.
  ThreadStatus (*get_thread_status)(uint64_t thread_id) = [](uint64_t) { return ThreadStatus(); };
  WaitSite (*get_wait_site)(uint64_t thread_id) = nullptr;  // It can block.
  // False if the thread is known to be in a call that sends no READ. It can block.
  bool (*may_be_reading)(uint64_t thread_id) = nullptr;
};

}  // namespace dcfs::fuse
