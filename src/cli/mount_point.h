#pragma once

#include <filesystem>

#include "common/status.h"

namespace dcfs {

// Checks that `path` is a directory on which no dcfs is mounted.
Status check_mount_point(const std::filesystem::path& path);

}  // namespace dcfs
