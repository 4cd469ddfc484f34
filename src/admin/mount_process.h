#pragma once

#include "admin/background_process.h"

namespace dcfs {

// The log of a background mount without --log. Creates its directory.
Result<std::filesystem::path> get_default_mount_log_path();

// Starts a mount daemon, and returns once the file system is mounted. SIGTERM makes the daemon unmount and end.
Result<ProcessIdentity> start_mount_process(const std::filesystem::path& config_path,
                                            const std::filesystem::path& mount_point,
                                            const std::filesystem::path& log_path,
                                            const std::vector<std::string>& options);

// Returns the options for the mount of a benchmark: none, or `unprivileged` if this process lacks the privileges.
std::vector<std::string> select_benchmark_mount_options();

}  // namespace dcfs
