#pragma once

#include <atomic>
#include <filesystem>
#include <span>
#include <vector>

#include "bench/run_state.h"

namespace dcfs::bench {

// Directories that show the same files, each through a different client.
using MountList = std::vector<std::filesystem::path>;

// A directory of equally large files with seeded contents: a dataset or a checkpoint.
struct FileSet {
  uint64_t get_total_size() const { return file_count * file_size; }
  std::filesystem::path get_path(const std::filesystem::path& mount, size_t index) const;

  std::string directory;  // Relative to a mount.
  uint64_t seed = 0;
  size_t file_count = 0;
  uint64_t file_size = 0;
};

// By mount, the times at which its files were complete, in ascending order.
using CompletionTimes = std::vector<std::vector<double>>;

// Reads file `index` of `files` at `offset` into `buffer`. Returns kCorruption if a byte is wrong or missing.
Status read_and_verify(int descriptor, const FileSet& files, size_t index, uint64_t offset, std::span<uint8_t> buffer);

// Writes and syncs the files in a staging directory, from `thread_count` threads spread over `mounts`, and commits them
// by renaming it. Adds to `transferred_bytes` as it goes.
CompletionTimes save_file_set(RunState& run, const FileSet& files, const MountList& mounts, size_t thread_count,
                              std::atomic<uint64_t>& transferred_bytes);
// Reads and verifies every file, each through another mount than the one that wrote it.
CompletionTimes verify_file_set(RunState& run, const FileSet& files, const MountList& mounts, size_t thread_count,
                                std::atomic<uint64_t>& transferred_bytes);
Status delete_tree(const std::filesystem::path& directory);

}  // namespace dcfs::bench
