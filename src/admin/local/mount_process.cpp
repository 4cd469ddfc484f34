#include "admin/local/mount_process.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "common/mount_privileges.h"

namespace dcfs {

Result<std::filesystem::path> get_default_mount_log_path() {
  using std::filesystem::path;
  if (::access("/var/log", W_OK) == 0) return path("/var/log/dcfs-mount.log");
  const char* home = std::getenv("HOME");
  const char* state_home = std::getenv("XDG_STATE_HOME");
  const path directory =
      (state_home != nullptr && *state_home == '/' ? state_home : path(home != nullptr ? home : "/") / ".local/state") /
      "dcfs";
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (!error) return directory / "mount.log";
  // For an account without a home directory. The name must not be predictable.
  std::string name = "/var/tmp/dcfs-mount-log-XXXXXX";
  if (UniqueDescriptor(::mkstemp(name.data())).get() < 0)
    return make_system_error(errno, "cannot create a log file; pass --log");
  return path(name);
}

Result<ProcessIdentity> start_mount_process(const std::filesystem::path& config_path,
                                            const std::filesystem::path& mount_point,
                                            const std::filesystem::path& log_path,
                                            const std::vector<std::string>& options) {
  using std::filesystem::absolute;
  std::vector<std::string> arguments{"mount", "--foreground", "--config", absolute(config_path), absolute(mount_point)};
  for (const std::string& option : options) arguments.insert(arguments.end(), {"-o", option});
  DCFS_ASSIGN_OR_RETURN(BackgroundProcess process, BackgroundProcess::spawn(std::move(arguments), log_path));
  if (const Status status = process.wait_until_started(1min); !status.is_ok()) {
    stop_processes({process.get_identity()}, SIGTERM);
    return status;
  }
  return process.get_identity();
}

std::vector<std::string> prepare_benchmark_mount() {
  if (check_mount_privileges().is_ok()) return {};
  // With kernel.yama.ptrace_scope 1, this permits the descendants of the given process. Without Yama it fails.
  std::ignore = ::prctl(PR_SET_PTRACER, ::getpid());
  return {kUnprivilegedMountOption, "async"};
}

}  // namespace dcfs
