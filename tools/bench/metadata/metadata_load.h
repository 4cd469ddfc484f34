#pragma once

#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"
#include "bench/run_state.h"
#include "common/units.h"

namespace dcfs::bench {

struct MetadataLoadOptions {
  LocalClusterShape shape{.server_count = 24, .drive_size = kGiB};
  std::vector<proto::SettingRecord> settings;
  std::filesystem::path directory = "/dev/shm";
  std::filesystem::path cluster_directory;  // If set, that running local cluster is used, and the files stay in it.
  uint32_t session_count = 16;
  uint32_t thread_count = 4;
  uint32_t connect_concurrency = 4;  // On each thread.
  uint32_t writer_count = 1024;
  uint32_t directory_count = 16;
  uint64_t file_count = 100'000;
  uint64_t file_size = 0;
  Duration idle_duration = 2s;
};

// Creates, verifies and lists files through many clients of the library. Returns one row for each phase, with the
// servers' CPU time, memory and descriptors.
Result<nlohmann::ordered_json> run_metadata_load(RunState& run, const MetadataLoadOptions& options);

}  // namespace dcfs::bench
