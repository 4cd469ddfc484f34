#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "common/status.h"

// No program serves a mount while its successor starts, so that successor would wait forever for a file of the mount.
// These functions send no request to it.
namespace dcfs::fuse {

// Fails if resolving `path`, with its symbolic links, would enter the file system `mount_device`.
Status check_outside_mount(const std::filesystem::path& path, dev_t mount_device);

// Takes NAME=VALUE. If the dynamic loader or a library opens the paths in that variable, the result lacks those that
// check_outside_mount() refuses. It is empty if no path is left.
std::string remove_paths_through_mount(const std::string& variable, dev_t mount_device);

}  // namespace dcfs::fuse
