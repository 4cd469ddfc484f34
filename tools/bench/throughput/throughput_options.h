#pragma once

#include <string>
#include <vector>

#include "admin/local/local_cluster.h"

namespace dcfs::bench {

struct ThroughputOptions {
  std::vector<std::string> workloads;  // Empty means all.
  uint32_t stream_count = 16;
  uint64_t file_size = 256 * kMiB;  // Of each stream.
  uint32_t writer_count = 4096;     // They divide the same total size among them.
  uint64_t read_size = 128 * kKiB;  // Of a random read.
  uint32_t reads_per_second = 1024;
  Duration read_duration = 3s;
  uint64_t seed = 1;

  // For a new cluster. A drive size of 0 is derived.
  LocalClusterShape shape{.server_count = 24};
  std::vector<proto::SettingRecord> settings;
  std::string directory = "/dev/shm";
  std::string log_directory;
  uint32_t mount_count = 16;
  uint64_t memory_limit = 0;  // 0 keeps the mounts' default.
  bool has_sparse_drives = false;

  // For a file system that is already running. The commands are optional, and run in a shell.
  std::vector<std::string> mounts;
  std::string remount_command;      // Empties the clients' caches.
  std::string server_pids_command;  // Prints process ids.
  std::string mount_pids_command;
};

}  // namespace dcfs::bench
