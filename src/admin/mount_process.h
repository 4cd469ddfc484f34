#pragma once

#include "admin/background_process.h"

namespace dcfs {

// Starts a mount daemon, and returns once the file system is mounted. SIGTERM makes the daemon unmount and end.
Result<ProcessIdentity> start_mount_process(const std::filesystem::path& config_path,
                                            const std::filesystem::path& mount_point,
                                            const std::filesystem::path& log_path,
                                            const std::vector<std::string>& options = {});

}  // namespace dcfs
