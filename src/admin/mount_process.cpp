#include "admin/mount_process.h"

#include <csignal>

namespace dcfs {

Result<ProcessIdentity> start_mount_process(const std::filesystem::path& config_path,
                                            const std::filesystem::path& mount_point,
                                            const std::filesystem::path& log_path) {
  using std::filesystem::absolute;
  DCFS_ASSIGN_OR_RETURN(
      BackgroundProcess process,
      BackgroundProcess::spawn({"mount", "--foreground", "--config", absolute(config_path), absolute(mount_point)},
                               log_path));
  if (const Status status = process.wait_until_started(1min); !status.is_ok()) {
    stop_processes({process.get_identity()}, SIGTERM);
    return status;
  }
  return process.get_identity();
}

}  // namespace dcfs
