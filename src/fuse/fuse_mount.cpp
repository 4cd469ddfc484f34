#include "fuse/fuse_mount.h"

#include <semaphore.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "client/path/path_resolver.h"
#include "common/log.h"
#include "fuse/request_server.h"

namespace dcfs {

namespace {

constexpr uint64_t kPageCacheReadAheadSize = 4 * kMiB;

// Page faults on a mapping are served in requests of the kernel's read-ahead size, 128 KiB by default. The FUSE
// protocol can only lower it. Raising it needs root, and is skipped otherwise.
void raise_kernel_read_ahead(const std::filesystem::path& mount_point) {
  // This also waits for the reply to INIT, which would reset the size.
  struct stat status{};
  if (stat(mount_point.c_str(), &status) != 0) return;
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}{}/read_ahead_kb", major(status.st_dev), minor(status.st_dev),
                            major(status.st_dev) == 0 ? "" : "-fuseblk"))
      << kPageCacheReadAheadSize / kKiB;
}

// A caller in the mount does not pass the ancestors of `path`, so the mounting user needs permission to search them.
Task<Result<InodeId>> resolve_directory(FileSystem& file_system, std::string path) {
  if (path == "/") co_return kRootInode;
  DCFS_CO_ASSIGN_OR_RETURN(const Identity identity, Identity::read_from_process());
  DCFS_CO_ASSIGN_OR_RETURN(const auto found,
                           co_await library::resolve_path(file_system, identity, path, library::LastSymlink::kFollow));
  DCFS_CO_RETURN_IF_ERROR(found.check_inode());
  if (!S_ISDIR(found.inode->mode())) co_return Status(ErrorCode::kNotDirectory, "not a directory");
  co_return found.inode->inode_id();
}

// Blocks a thread until SIGINT, SIGTERM or a call of notify(). A process creates at most one. Its handlers stay, so
// that a later signal cannot end the process during its final commit.
class StopEvent {
 public:
  StopEvent() {
    sem_init(&semaphore_, 0, 0);
    struct sigaction action{};
    action.sa_handler = [](int signal_number) {
      signal_number_ = signal_number;
      notify();
    };
    action.sa_flags = SA_RESTART;
    for (const int signal_number : fuse::kStopSignals) sigaction(signal_number, &action, nullptr);
    const sigset_t signals = fuse::make_stop_signal_set();
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);  // An upgrade has blocked them.
  }

  // Async-signal-safe.
  static void notify() { sem_post(&semaphore_); }
  // Returns the signal, or 0.
  static int wait() {
    while (sem_wait(&semaphore_) != 0) DCFS_CHECK(errno == EINTR);
    return signal_number_;
  }

 private:
  static inline sem_t semaphore_;
  static inline std::atomic<int> signal_number_ = 0;
};

// The part of a mount that lives on the event loop.
class RunningMount {
 public:
  explicit RunningMount(std::unique_ptr<fuse::RequestServer> server) : server_(std::move(server)) {
    scope_.spawn([this]() -> Task<> {
      outcome_.set(co_await server_->serve());
      StopEvent::notify();
    });
  }

  Task<Status> stop() {
    server_->stop();
    return outcome_.wait();
  }

 private:
  std::unique_ptr<fuse::RequestServer> server_;
  Future<Status> outcome_;
  TaskScope scope_;
};

}  // namespace

Status run_fuse_mount(EventLoop& loop, FileSystem& file_system, MountOptions options) {
  // Unmounting needs the path again, whatever the working directory is by then.
  std::error_code error;
  const std::filesystem::path mount_point = options.inherited
                                                ? std::filesystem::path(options.inherited->channel.mount_path)
                                                : std::filesystem::canonical(options.mount_point, error);
  if (error) return make_system_error(error.value(), fmt::format("mount point {}", options.mount_point.string()));

  const StopEvent stop_event;
  std::optional<RunningMount> mount;
  DCFS_RETURN_IF_ERROR(loop.run_task([&]() -> Task<Status> {
    // An inherited mount keeps its directory, which may have another name by now.
    const std::string subdirectory = options.inherited ? "/" : options.fuse_options.subdirectory;
    const Result<InodeId> root = co_await resolve_directory(file_system, subdirectory);
    DCFS_CO_RETURN_IF_ERROR(root.get_status().add_context("cannot mount the subdirectory " + subdirectory));
    DCFS_CO_ASSIGN_OR_RETURN(
        auto server, fuse::RequestServer::mount(file_system, mount_point, options.fuse_options,
                                                {*root, options.client_id, options.config_text, options.credential_pem},
                                                {.lineage_id = options.lineage_id}, options.inherited));
    mount.emplace(std::move(server));
    co_return {};
  }));
  if (const auto inherited = std::exchange(options.inherited, std::nullopt)) {
    DCFS_LOG_INFO("process {} has {} the mount at {}", getpid(), inherited->is_restart() ? "restarted" : "upgraded",
                  mount_point.string());
  } else {
    raise_kernel_read_ahead(mount_point);
    DCFS_LOG_INFO("process {} has mounted {}", getpid(), mount_point.string());
    if (options.on_mounted) options.on_mounted();
  }
  const int signal_number = StopEvent::wait();
  DCFS_LOG_INFO("the mount at {} ends: {}", mount_point.string(),
                signal_number == 0 ? "the kernel has closed the connection" : fmt::format("signal {}", signal_number));
  const Status status = loop.run_task([&] { return mount->stop(); });
  loop.run_function([&] { mount.reset(); });
  return status;
}

}  // namespace dcfs
