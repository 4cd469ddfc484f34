#pragma once

#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"
#include "bench/run_state.h"
#include "common/units.h"

namespace dcfs::bench {

struct GrowthOptions {
  LocalClusterShape shape{.server_count = 12, .drive_bandwidth = 50 * kMiB};  // A drive size of 0 is derived.
  std::vector<proto::SettingRecord> settings;
  std::string directory = "/dev/shm";
  uint32_t added_server_count = 12;
  uint64_t bytes_per_server = 512 * kMiB;  // Of file data, per original server.
  double read_load = 0.2;                  // The readers' share of the original drives' bandwidth.
  Duration healthy_duration = 15s;
};

// Adds servers to a new cluster under verified random reads, and reports what moved and what it cost the readers.
Result<nlohmann::ordered_json> run_growth(RunState& run, const GrowthOptions& options);

}  // namespace dcfs::bench
