#include "fuse/supervisor/supervisor_process.h"

#include <sys/syscall.h>
#include <sys/wait.h>

#include <thread>

#include "common/log.h"
#include "common/timeouts.h"
#include "fuse/procfs/descriptor_table.h"
#include "runtime/async/event_loop.h"

namespace dcfs::fuse {

Result<std::unique_ptr<SupervisorProcess>> SupervisorProcess::start(int device, int completion_reader, int memory,
                                                                    const std::vector<int>& channel_descriptors) {
  std::unique_ptr<SupervisorProcess> process(new SupervisorProcess());
  DCFS_RETURN_IF_ERROR(create_pipe(process->lifetime_reader_, process->lifetime_writer_));
  process->descriptors_ = {device, process->lifetime_reader_.get(), completion_reader, memory};
  std::ranges::copy(channel_descriptors, std::back_inserter(process->descriptors_));
  DCFS_ASSIGN_OR_RETURN(process->process_id_, spawn_supervisor(process->descriptors_));
  process->tasks_.spawn(process->restart_after_each_exit());
  return process;
}

Task<> SupervisorProcess::restart_after_each_exit() {
  for (TimePoint next_start_time = get_time();;) {
    const int wait_status = co_await wait_for_child(process_id_);
    DCFS_LOG_WARNING("supervisor process {} has ended with wait status {:#x}; starting another", process_id_,
                     wait_status);
    for (process_id_ = 0; process_id_ == 0;) {
      co_await sleep_until(next_start_time);
      next_start_time = get_time() + timeouts::kRetryDelay;
      if (const Result<pid_t> started = spawn_supervisor(descriptors_); started.is_ok()) {
        process_id_ = *started;
      } else {
        DCFS_LOG_WARNING("cannot start a supervisor: {}", started.get_status().get_message());
      }
    }
  }
}

// A supervisor can wait uninterruptibly for a reply of the calling thread.
void reap_child_in_background(pid_t process_id) {
  std::thread([process_id] { ::waitpid(process_id, nullptr, 0); }).detach();
}

Task<int> wait_for_child(pid_t process_id) {
  const UniqueDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
  std::optional<DescriptorWatcher> watcher;  // Unset at the limit of descriptors.
  if (process.get() >= 0) watcher.emplace(process.get());
  int wait_status = 0;
  while (::waitpid(process_id, &wait_status, WNOHANG) == 0) {
    if (watcher) {
      co_await watcher->wait_readable();
    } else {
      co_await sleep_for(timeouts::kRetryDelay);
    }
  }
  co_return wait_status;
}

}  // namespace dcfs::fuse
