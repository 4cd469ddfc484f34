#pragma once

#include "client/client_runtime.h"
#include "cluster/recovery/generation.h"
#include "fuse/fuse_mount.h"

// The client of a mount's process, whether that is the first one or a successor.
namespace dcfs {

void apply_mount_options(ClientConfig& config, const fuse::KernelOptions& fuse_options, std::string mount_point);

// `client` must have the cluster map.
Lineage read_lineage(ClientRuntime& client);

// Serves the mount until it ends, and then disconnects `client`, which must have a file system.
Status serve_mount(ClientRuntime& client, MountOptions options);

}  // namespace dcfs
