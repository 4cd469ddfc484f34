#include "admin/mount_process.h"

#include <csignal>

namespace dcfs {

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

}  // namespace dcfs
