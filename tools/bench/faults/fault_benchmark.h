#pragma once

#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"

namespace dcfs::bench {

struct FaultOptions {
  LocalClusterShape shape{.server_count = 14, .drives_per_server = 2, .drive_size = 512 * kMiB};
  std::vector<proto::SettingRecord> settings;
  std::string directory = "/dev/shm";
  std::string log_directory;  // Also receives the history of each round with a violation.
  uint32_t mount_count = 3;
  bool restarts_mounts = false;
  Duration duration = 5min;
  Duration grace_period = 5s;
  Duration recovery_timeout = 3min;
  uint64_t seed = 1;
};

// Runs the workload on a new local cluster under random faults, and checks its history. Returns an error for any
// violation of a promise. Fills `report` either way.
Status run_fault_benchmark(const FaultOptions& options, nlohmann::ordered_json& report);

struct RecordOptions {
  std::vector<std::string> mounts;
  std::string history_directory;
  uint32_t first_client = 0;
  Duration duration = 5min;
  uint64_t seed = 1;
};

// Runs the workload on existing mounts, and saves its history as files named ROUND.FIRST_CLIENT.json.
Status record_workload(const RecordOptions& options);

// Checks the files of record_workload(), from any number of machines. A file faults.json beside them may list outages.
Status check_recorded_workload(const std::filesystem::path& history_directory, Duration clock_error,
                               nlohmann::ordered_json& report);

}  // namespace dcfs::bench
