#pragma once

#include <functional>
#include <list>
#include <map>

#include "fuse/transport/queued_threads.h"
#include "fuse/transport/request.h"
#include "runtime/async/task_scope.h"

namespace dcfs::fuse {

// The operations in progress, one for each request.
//
// Even SIGKILL does not end the kernel's wait for a request that the mount has read, and an exiting process sends a
// FLUSH for each of its descriptors. So a slow operation is cancelled if its thread has been killed.
class RunningOperations {
 public:
  // Gets the time since which a request's call has waited in the kernel. The request keeps the result.
  using QueuedCallHandler = std::function<std::shared_ptr<void>(TimePoint wait_time)>;

  explicit RunningOperations(QueuedCallHandler on_queued_call);

  // Runs the Task<Status> that `function(request)` returns. Its result is the reply unless it has replied.
  void start(fuse_req_t request, auto&& function) {
    const auto operation = operations_.emplace(operations_.end(), request);
    operation->scope.spawn(run_operation(operation, function(operation->request)));
  }
  // Waits until no operation is left.
  Task<> join();

 private:
  friend class StateSerializer;

  struct Operation {
    explicit Operation(fuse_req_t native_request) : request(native_request) {}

    Request request;
    TimePoint start_time = get_time();
    TaskScope scope;
  };

  Task<> run_operation(std::list<Operation>::iterator operation, Task<Status> task);
  Task<> poll_after_replies();
  Task<> cancel_operations_of_killed_threads();

  const QueuedCallHandler on_queued_call_;
  QueuedThreads queued_threads_;
  std::list<Operation> operations_;
  std::list<Operation> finished_;                  // The latest, whose task cannot destroy its own scope.
  std::map<pid_t, TimePoint> cancellation_times_;  // By thread, if recent.
  TimePoint last_reply_time_;
  Condition replied_;
  Condition started_;
  Condition became_empty_;
  TaskScope supervisor_;
};

}  // namespace dcfs::fuse
