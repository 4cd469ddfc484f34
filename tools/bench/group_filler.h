#pragma once

#include "bench/file_set.h"
#include "common/ids.h"

namespace dcfs::bench {

// Writes `files` only to the placement groups that have a drive of `server`. A rebuild reads no other group, so a loss
// of L bytes then needs 10 L of storage at any cluster size. `files.directory` must exist, relative to the root, and
// rebalancing must be off. The writers omit the server from a stripe while it seems slow, so it may get less than its
// share. `process_count` processes call this at the same time.
void fill_groups_of_server(RunState& run, const FileSet& files, const std::filesystem::path& config_path,
                           ServerId server, uint32_t process_count);

}  // namespace dcfs::bench
