#pragma once

#include <filesystem>

#include "bench/faults/random_source.h"
#include "common/status.h"

namespace dcfs::bench {

// Damages `block_count` random 4 KiB blocks among those of `path` that hold data: each gets a flipped bit, is zeroed,
// or is overwritten with another block of the file.
Status corrupt_file(const std::filesystem::path& path, size_t block_count, RandomSource& random);

// Replaces `destination` with a copy of the tree at `source` that keeps the holes of sparse files.
Status copy_sparse_tree(const std::filesystem::path& source, const std::filesystem::path& destination);

}  // namespace dcfs::bench
