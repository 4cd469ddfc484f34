#pragma once

#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"
#include "bench/file_set.h"
#include "common/units.h"

namespace dcfs::bench {

struct SmallFilesOptions {
  LocalClusterShape shape{.server_count = 24, .drive_size = kGiB};
  std::vector<proto::SettingRecord> settings;
  std::filesystem::path directory = "/dev/shm";
  MountList mounts;  // If set, no cluster is created.
  uint32_t process_count = 8;
  std::vector<std::string> workloads = list_workloads();
  std::vector<uint64_t> counts{200, 2000};  // Operations per process. Each workload runs once with each.
  uint64_t seed = 1;

  static std::vector<std::string> list_workloads();
};

// Runs small and awkward work through mounts, and verifies it through other mounts. Returns one row for each timed
// phase. Failures are recorded in `run`.
Result<nlohmann::ordered_json> run_small_files(RunState& run, const SmallFilesOptions& options);

}  // namespace dcfs::bench
