#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace dcfs::fuse {

struct KernelOptions {
  std::string source;            // For the mount table.
  std::string libfuse_options;   // The argument of libfuse's -o.
  uint64_t mount_flags = 0;      // The same options for mount(2).
  bool has_sync_mode = false;    // The options include `sync` or `async`.
  bool is_asynchronous = false;  // The last of those two is `async`.
  bool refuses_writable_mappings = false;
  bool is_unprivileged = false;  // The mount also serves callers that it cannot see or trace.
  bool forces_sync_device = false;
  std::optional<Duration> io_timeout_extension = {};  // Overrides that of the configuration.
  uint64_t memory_limit = kGiB;                       // That of the configuration.
  bool disables_restart = false;
  bool caches_directory_attributes = false;
  std::string subdirectory = "/";  // The directory of the file system that becomes the root of the mount.
};

// Converts the options of mount(8). Those that only concern mount(8) or systemd are dropped, and an unknown one is an
// error.
Result<KernelOptions> convert_mount_options(const std::string& source, const std::vector<std::string>& options);

}  // namespace dcfs::fuse
