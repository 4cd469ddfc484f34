#pragma once

#include <memory>

#include "common/files.h"
#include "fuse/supervisor/supervisor.h"
#include "runtime/async/task_scope.h"

namespace dcfs::fuse {

// The mount's side of its supervisor: starts that process, and starts another whenever it ends. The supervisor keeps no
// state outside the shared memory, so its replacement needs only the same descriptors.
class SupervisorProcess {
 public:
  // The arguments are those of SupervisorDescriptors, and must outlive the result. Its destruction tells the supervisor
  // that the mount has ended.
  static Result<std::unique_ptr<SupervisorProcess>> start(int device, int completion_reader, int memory,
                                                          const std::vector<int>& channel_descriptors);

  pid_t get_process_id() const { return process_id_; }
  // The supervisor acts as for a dead mount once this descriptor is closed.
  int get_lifetime_descriptor() const { return lifetime_writer_.get(); }

 private:
  SupervisorProcess() = default;
  Task<> restart_after_each_exit();

  UniqueDescriptor lifetime_reader_;
  UniqueDescriptor lifetime_writer_;
  SupervisorDescriptors descriptors_{};
  pid_t process_id_ = 0;
  TaskScope tasks_;
};

// Waits until the child `process_id` has ended, and returns its status from waitpid(2).
Task<int> wait_for_child(pid_t process_id);
void reap_child_in_background(pid_t process_id);

}  // namespace dcfs::fuse
