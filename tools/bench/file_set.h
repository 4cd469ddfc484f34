#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "bench/run_state.h"
#include "common/units.h"

namespace dcfs::bench {

// Directories that show the same files, each through a different client.
using MountList = std::vector<std::filesystem::path>;

inline constexpr uint64_t kTransferSize = 4 * kMiB;  // Of each sequential read or write.

// A directory of equally large files with seeded contents: a dataset or a checkpoint.
struct FileSet {
  uint64_t get_total_size() const { return file_count * file_size; }
  std::filesystem::path get_path(const std::filesystem::path& mount, size_t index) const;
  // Returns the same files in the directory that they have until their commit.
  FileSet get_staging_set() const;

  std::string directory;  // Relative to a mount.
  uint64_t seed = 0;
  size_t file_count = 0;
  uint64_t file_size = 0;
};

// Reads file `index` of `files` at `offset` into `buffer`. Returns kCorruption if a byte is wrong or missing.
Status read_and_verify(int descriptor, const FileSet& files, size_t index, uint64_t offset, std::span<uint8_t> buffer);

// Creates the staging directory of `files`, calls `write_files`, and commits the files by renaming the directory.
void stage_and_commit(RunState& run, const FileSet& files, const std::filesystem::path& mount,
                      const std::function<void()>& write_files);
// Writes, syncs and commits the files, from `thread_count` threads spread over `mounts`.
// Adds to `transferred_bytes` as it goes.
void save_file_set(RunState& run, const FileSet& files, const MountList& mounts, size_t thread_count,
                   std::atomic<uint64_t>& transferred_bytes);
// Reads and verifies every file, each through another mount than the one that wrote it.
void verify_file_set(RunState& run, const FileSet& files, const MountList& mounts, size_t thread_count,
                     std::atomic<uint64_t>& transferred_bytes);
Status delete_tree(const std::filesystem::path& directory);

}  // namespace dcfs::bench
