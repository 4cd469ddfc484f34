#pragma once

#include <string>
#include <vector>

#include "common/status.h"

namespace dcfs::fuse {

// Converts the options of mount(8) to the argument of libfuse's -o. `source` is shown in the mount table. Options that
// only concern mount(8) or systemd are dropped, and an unknown one is an error.
Result<std::string> convert_mount_options(const std::string& source, const std::vector<std::string>& options);

}  // namespace dcfs::fuse
