#pragma once

#include <filesystem>

#include "client/client_runtime.h"

namespace dcfs::recovery {

// Returns kInvalidArgument if `path` is on a mount of the cluster of `client`, where no restore could read it.
Status check_backup_location(ClientRuntime& client, const std::filesystem::path& path);
// Returns whether the cluster has the entry `name` in the directory for which a mount reports `directory_number`.
Task<Result<bool>> has_probe_file(FileSystem& files, uint32_t shard_count, uint64_t directory_number, std::string name);

}  // namespace dcfs::recovery
