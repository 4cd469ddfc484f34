#pragma once

#include <filesystem>
#include <functional>

#include "client/file_system.h"
#include "fuse/transport/mount_options.h"
#include "fuse/upgrade/inherited_mount.h"
#include "runtime/async/event_loop.h"

namespace dcfs {

struct MountOptions {
  std::filesystem::path mount_point;
  fuse::KernelOptions fuse_options;
  // Called on the calling thread once the mount is in place.
  std::function<void()> on_mounted;
  uint64_t lineage_id = 0;  // Of the cluster.
  uint64_t client_id = 0;
  // For the successors of this process.
  std::string_view config_text = {};
  std::string_view credential_pem = {};
  // Set after an upgrade. The file system then has no session yet, and `mount_point` and `on_mounted` are unused.
  std::optional<fuse::InheritedMount> inherited = std::nullopt;
};

// Serves `file_system`, which is connected and belongs to `loop`, at the mount point. Blocks until it is unmounted or
// the process receives SIGINT or SIGTERM. The caller then disconnects the file system, and those signals have no effect
// any more. Call it once, from outside the loop.
Status run_fuse_mount(EventLoop& loop, FileSystem& file_system, MountOptions options);

}  // namespace dcfs
