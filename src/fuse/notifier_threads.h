#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/files.h"
#include "runtime/task_scope.h"

namespace dcfs::fuse {

// The hidden subcommand of this executable that calls run_request_drain() with its three arguments.
inline constexpr char kRequestDrainCommand[] = "drain-requests";

// Threads for the system calls that wait for this mount's own replies, such as a notification that locks pages. The
// running calls may all be waiting for a queued one, so the pool grows while they are all blocked.
//
// Such a wait is uninterruptible, and the call keeps the connection open. If the process died meanwhile, it could never
// exit, and every user of the mount would hang. So the threads have a descriptor table of their own, with only a clone
// of the device. The death of the other threads then fails the requests that they had read, and a child process fails
// all further ones until these threads have ended too.
class NotifierThreads {
 public:
  // Its argument is the descriptor for notifications. It must own what it uses, and can use no other descriptor.
  using Job = std::function<void(int device)>;

  static Result<std::unique_ptr<NotifierThreads>> create(int device);
  NotifierThreads(const NotifierThreads&) = delete;
  NotifierThreads& operator=(const NotifierThreads&) = delete;
  // Does not wait for running jobs.
  ~NotifierThreads();

  // `on_completion` runs on this executor.
  void start(Job job, std::function<void()> on_completion);
  Task<> run(Job job);

 private:
  struct Queue;

  NotifierThreads();
  Status add_thread();
  Task<> add_threads_while_all_are_blocked();
  Task<> receive_completions();

  const std::shared_ptr<Queue> queue_;
  UniqueDescriptor device_;
  UniqueDescriptor completion_reader_;
  UniqueDescriptor completion_writer_;
  UniqueDescriptor lifetime_writer_;                               // The child process waits for it to close.
  std::map<uint64_t, std::function<void()>> completion_handlers_;  // By job id.
  uint64_t last_job_id_ = 0;
  size_t thread_count_ = 0;
  Condition job_queued_;
  TaskScope tasks_;
};

// Waits for the hang-up of the pipe `lifetime`, and then fails each request on `device` until that of `completions`.
void run_request_drain(int device, int lifetime, int completions);

}  // namespace dcfs::fuse
