#pragma once

#include "fuse/operations/directory_operations.h"
#include "fuse/operations/file_operations.h"
#include "fuse/transport/running_operations.h"
#include "fuse/upgrade/mount_upgrader.h"
#include "runtime/async/event_loop.h"

namespace dcfs::fuse {

// What the successors of a mount's process inherit through its RestartMemory.
struct MountIdentity {
  InodeId root_inode = kRootInode;
  uint64_t client_id = 0;
  std::string_view config_text;
  std::string_view credential_pem;
};

// Serves one mount on the file system's own event loop, with a coroutine for each request. An operation that the
// client's caches can answer therefore involves no other thread.
class RequestServer {
 public:
  // With `inherited`, it continues that mount, and ignores `identity.root_inode`.
  static Result<std::unique_ptr<RequestServer>> mount(FileSystem& file_system, const std::filesystem::path& mount_point,
                                                      const KernelOptions& fuse_options, const MountIdentity& identity,
                                                      const UpgradeOptions& upgrade_options,
                                                      const std::optional<InheritedMount>& inherited);

  // Returns when the file system is unmounted, or after stop().
  Task<Status> serve();
  void stop();

 private:
  friend class StateSerializer;

  explicit RequestServer(FileSystem& file_system)
      : file_system_(file_system),
        locks_(file_system),
        operations_(std::bind_front(&FileSystem::begin_queued_call, &file_system)) {}

  static fuse_lowlevel_ops make_callbacks();
  // Starts `kOperation`, a function of the member `kGroup`, with copies of a callback's arguments.
  template <auto kGroup, auto kOperation, typename... Arguments>
  static void start_operation(fuse_req_t request, Arguments... arguments);
  // Like start_operation(), for a request that changes the file system.
  template <auto kGroup, auto kOperation, typename... Arguments>
  static void start_mutation(fuse_req_t request, Arguments... arguments);
  // Replies with EPERM and returns true if the caller is outside the PID namespace of a privileged mount. All such
  // callers have the thread id 0, so the mount can neither distinguish nor inspect them.
  bool refuse_invisible_caller(fuse_req_t request);
  Status take_over(const InheritedMount& mount, const SupervisorProcess& supervisor);
  Task<Status> receive_requests();

  FileSystem& file_system_;
  bool is_unprivileged_ = false;
  bool has_logged_invisible_caller_ = false;
  std::unique_ptr<Channel> channel_;
  std::optional<MountState> state_;
  std::optional<NamespaceOperations> names_;
  std::optional<DirectoryOperations> directories_;
  LockOperations locks_;
  std::optional<FileOperations> files_;
  Future<bool> is_stopped_;
  RunningOperations operations_;
  std::unique_ptr<MountUpgrader> upgrader_;
  TaskScope replay_task_;
};

}  // namespace dcfs::fuse
