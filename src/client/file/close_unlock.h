#pragma once

#include "common/status.h"
#include "common/timeouts.h"
#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace dcfs::client {

// Returns the result of a close whose commit began at `start_time`. `release` is from FileSystem::release_locks(),
// which continues without its task. So a close that has used up its timeout does not wait for a second one.
inline Task<Status> wait_for_unlock(Status commit_status, TimePoint start_time, Task<Status> release) {
  if (!commit_status.is_ok() && get_time() - start_time >= timeouts::kNoProgressTimeout) co_return commit_status;
  const Status unlock_status = co_await release;
  co_return commit_status.is_ok() ? unlock_status : commit_status;
}

}  // namespace dcfs::client
