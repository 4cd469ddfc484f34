#pragma once

#include <cstdint>

#include "common/units.h"

namespace dcfs {

// The scheduler's view of an application thread.
struct ThreadStatus {
  enum class State : uint8_t { kRunnable, kUninterruptible, kSleeping, kExited };

  State state = State::kSleeping;
  Duration cpu_time{};
};

// Describes a request that may be one part of a larger system call, which the kernel has cut inside a block.
struct CallContinuation {
  uint64_t thread_id = 0;          // 0 if the request is a whole call.
  bool may_continue = false;       // The thread's next request may start where this one ends.
  bool will_continue = false;      // It does so unless the call is aborted. Requires `may_continue`.
  bool is_synchronous = false;     // Like the flag of the handle, for this write only.
  bool has_max_length = false;     // The kernel sends no longer requests, so the call probably continues.
  bool must_clear_set_id = false;  // The writer lacks CAP_FSETID.
  bool excludes_appends = false;   // No append by another thread is in progress.
  ThreadStatus (*get_thread_status)(uint64_t thread_id) = [](uint64_t) { return ThreadStatus(); };
};

}  // namespace dcfs
