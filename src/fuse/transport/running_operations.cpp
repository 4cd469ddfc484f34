#include "fuse/transport/running_operations.h"

#include "common/log.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {
namespace {

// On a healthy cluster, the writes and unlocks of a killed process are complete when it has exited.
constexpr Duration kSlowOperationTime = 1s;
// The further requests of a thread get only this long.
constexpr Duration kFollowingOperationTime = 2ms;
// One system call is a series of requests, two per path component, and the next one follows as soon as a reply has
// woken its thread. Polling for it costs no more CPU than sleeping and being woken (journal/mount-speed.md).
constexpr Duration kPollPeriod = 50us;

}  // namespace

RunningOperations::RunningOperations(QueuedCallHandler on_queued_call) : on_queued_call_(std::move(on_queued_call)) {
  supervisor_.spawn(poll_after_replies());
  supervisor_.spawn(cancel_operations_of_killed_threads());
}

Task<> RunningOperations::join() {
  while (!operations_.empty()) co_await became_empty_.wait();
}

Task<> RunningOperations::run_operation(std::list<Operation>::iterator operation, Task<Status> task) {
  started_.notify_all();
  const pid_t thread_id = operation->request.has_reply() ? 0 : operation->request.get_caller().pid;
  const std::optional<TimePoint> wait_time = queued_threads_.find_wait_time(thread_id);
  const std::shared_ptr<void> queued_call = wait_time ? on_queued_call_(*wait_time) : nullptr;
  const Status status = co_await task;
  if (status.to_errno() == EIO) queued_threads_.record_failure(thread_id, get_time() - operation->start_time);
  // The application sees only the errno, which says little for this one.
  if (status.to_errno() == EIO) DCFS_LOG_WARNING("a request failed: {}", status.to_string());
  if (!operation->request.has_reply()) operation->request.reply_errno(status.to_errno());
  last_reply_time_ = get_time();
  replied_.notify_all();
  finished_.clear();
  finished_.splice(finished_.end(), operations_, operation);
  if (operations_.empty()) became_empty_.notify_all();
}

// The event loop does not sleep while a task is ready.
Task<> RunningOperations::poll_after_replies() {
  while (true) {
    co_await replied_.wait();
    while (get_time() < last_reply_time_ + kPollPeriod) co_await yield_now();
  }
}

Task<> RunningOperations::cancel_operations_of_killed_threads() {
  TimePoint last_inspection_time = get_time();
  while (true) {
    if (operations_.empty() && cancellation_times_.empty()) co_await started_.wait();
    co_await sleep_for(cancellation_times_.empty() ? kSlowOperationTime : kFollowingOperationTime);
    const TimePoint now = get_time();
    const bool inspects_threads = now >= last_inspection_time + kSlowOperationTime;
    if (inspects_threads) last_inspection_time = now;
    std::erase_if(cancellation_times_, [&](const auto& entry) { return now >= entry.second + kSlowOperationTime; });
    operations_.remove_if([&](Operation& operation) {
      if (operation.request.has_reply() || !operation.request.may_be_cancelled()) return false;
      const pid_t thread_id = operation.request.get_caller().pid;
      const Duration duration = now - operation.start_time;
      const bool is_slow = cancellation_times_.contains(thread_id) ? duration >= kFollowingOperationTime
                                                                   : inspects_threads && duration >= kSlowOperationTime;
      if (!is_slow || !is_thread_killed(thread_id)) return false;
      operation.scope.cancel();
      operation.request.reply_errno(EINTR);
      cancellation_times_[thread_id] = now;
      return true;
    });
    if (operations_.empty()) became_empty_.notify_all();
  }
}

}  // namespace dcfs::fuse
