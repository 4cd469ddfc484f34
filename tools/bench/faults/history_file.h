#pragma once

#include <filesystem>

#include "bench/history/history.h"
#include "common/status.h"

// Histories as JSON. Times are nanoseconds since the Unix epoch, and a missing field has its default value.
namespace dcfs::bench {

Status save_history(const history::History& history, const std::filesystem::path& path);
// Adds the operations, outages and fault times of the file to `history`.
Status load_history(const std::filesystem::path& path, history::History& history);

}  // namespace dcfs::bench
