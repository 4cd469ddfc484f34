#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/files.h"
#include "fuse/supervisor/supervisor_memory.h"
#include "fuse/supervisor/supervisor_process.h"
#include "fuse/transport/channel_state.h"
#include "runtime/async/task_scope.h"

namespace dcfs::fuse {

// Threads for the system calls that wait for this mount's own replies, such as a notification that locks pages. The
// running calls may all be waiting for a queued one, so the pool grows while they are all blocked.
//
// Such a wait is uninterruptible, and the call keeps the connection open. If the process died meanwhile, it could never
// exit, and every user of the mount would hang. So the threads have a descriptor table of their own, with only a clone
// of the device. The death of the other threads then fails the requests that they had read, and the supervisor fails
// all further ones until these threads have ended too.
class NotifierThreads {
 public:
  // Its argument is the descriptor for notifications. It must own what it uses, and can use no other descriptor.
  using Job = std::function<void(int device)>;

  // Also starts the supervisor, which gets `memory`.
  static Result<std::unique_ptr<NotifierThreads>> create(const ChannelState& channel, const SupervisorMemory& memory);
  NotifierThreads(const NotifierThreads&) = delete;
  NotifierThreads& operator=(const NotifierThreads&) = delete;
  // Does not wait for running jobs.
  ~NotifierThreads();

  // `on_completion` runs on this executor.
  void start(Job job, std::function<void()> on_completion);
  Task<> run(Job job);
  const SupervisorProcess& get_supervisor() const { return *supervisor_; }

 private:
  friend class StateSerializer;

  struct Queue;

  NotifierThreads();
  Status add_thread();
  Task<> add_threads_while_all_are_blocked();
  Task<> receive_completions();

  const std::shared_ptr<Queue> queue_;
  UniqueDescriptor device_;
  UniqueDescriptor completion_reader_;
  UniqueDescriptor completion_writer_;
  std::unique_ptr<SupervisorProcess> supervisor_;
  std::map<uint64_t, std::function<void()>> completion_handlers_;  // By job id.
  uint64_t last_job_id_ = 0;
  size_t thread_count_ = 0;
  Condition job_queued_;
  TaskScope tasks_;
};

}  // namespace dcfs::fuse
