#pragma once

#include "admin/local/background_process.h"

namespace dcfs {

// The log of a background mount without --log. Creates its directory.
Result<std::filesystem::path> get_default_mount_log_path();

// Starts a mount daemon, and returns once the file system is mounted. SIGTERM makes the daemon unmount and end.
Result<ProcessIdentity> start_mount_process(const std::filesystem::path& config_path,
                                            const std::filesystem::path& mount_point,
                                            const std::filesystem::path& log_path,
                                            const std::vector<std::string>& options);

// Returns the options for a mount that this process starts for its own use. Without the privileges of a mount, they are
// `unprivileged` and `async`, so the caller must not rely on syncfs(2), and this process allows its children to trace
// it.
std::vector<std::string> prepare_benchmark_mount();

}  // namespace dcfs
