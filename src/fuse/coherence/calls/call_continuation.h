#pragma once

#include <functional>

#include "common/buffer.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

// The bytes that a copy writes between the end of its request and the end of that block, unless a signal ends it first.
struct SplicedBytes {
  enum class CallState : uint8_t {
    kUnknown,         // The thread is runnable, or in another call.
    kWaitingForLock,  // The kernel checks for a signal before that wait, and not after it.
    kWaitingForData,  // A signal or a truncation of the source can still end the call.
    kMayHaveEnded,    // Like kWaitingForData, with a pending signal or an unknown length.
  };

  Buffer bytes;
  std::function<CallState()> inspect_call;  // It can block.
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
