#pragma once

#include "bench/file_set.h"
#include "common/ids.h"

namespace dcfs::bench {

// Writes `files` only to the placement groups that have a drive of `server`. A rebuild reads no other group, so a loss
// of L bytes then needs 10 L of storage at any cluster size. `files.directory` must be an existing child of the root,
// and rebalancing must be off.
void fill_groups_of_server(RunState& run, const FileSet& files, const std::filesystem::path& config_path,
                           ServerId server);

}  // namespace dcfs::bench
