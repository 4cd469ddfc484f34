#pragma once

#include <filesystem>

#include "client/client_runtime.h"

namespace dcfs::recovery {

// Returns kInvalidArgument if `path` is on a mount of the cluster of `client`, where no restore could read it.
Status check_backup_location(ClientRuntime& client, const std::filesystem::path& path);

}  // namespace dcfs::recovery
