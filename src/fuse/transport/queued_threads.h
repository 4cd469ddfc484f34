#pragma once

#include <map>
#include <optional>

#include "runtime/async/task_scope.h"

namespace dcfs::fuse {

// Finds the threads that wait in the kernel behind a request that has timed out.
//
// The kernel runs the calls that lock one inode in sequence, and so do all renames between directories. A request does
// not tell how long its thread has waited for that lock, so each call would add a timeout of its own.
class QueuedThreads {
 public:
  // For a request that has failed with EIO after `duration`.
  void record_failure(pid_t thread, Duration duration);
  // Returns a time at which the current call of `thread` was already waiting, if one is known.
  std::optional<TimePoint> find_wait_time(pid_t thread) const;

 private:
  struct Wait {
    TimePoint start_time;
    bool has_failed_request = false;
  };

  Task<> scan_threads();

  std::map<pid_t, Wait> waits_;
  TaskScope scans_;
};

}  // namespace dcfs::fuse
