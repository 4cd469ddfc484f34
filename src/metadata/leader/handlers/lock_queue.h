#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// A position in the queue of the requests for equal locks on an inode. A release wakes only the head of that queue.
class LockWaiter {
 public:
  LockWaiter(KeyedMutex& mutex, const std::string& queue_key);

  bool is_head() const { return guard_.has_value(); }
  bool is_queued() const { return scope_.has_value(); }
  Task<> wait_until_head(TimePoint deadline);
  void leave_queue();

 private:
  std::optional<KeyedMutex::Guard> guard_;
  Condition became_head_;
  std::optional<TaskScope> scope_{std::in_place};
};

// Returns once the request is the head of its queue, need not wait, or `deadline` has passed. The result is null for a
// request that never waits.
Task<std::shared_ptr<LockWaiter>> wait_in_lock_queue(Leadership& leadership, const proto::SetLock::Request& request,
                                                     TimePoint deadline);
// A wait is a series of requests. This lets the owner's next one continue at the position of `waiter`.
void keep_queue_position(Leadership& leadership, const proto::SetLock::Request& request,
                         std::shared_ptr<LockWaiter> waiter);

}  // namespace dcfs::metadata
