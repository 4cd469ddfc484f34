#pragma once

#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"
#include "bench/run_state.h"
#include "common/units.h"

namespace dcfs::bench {

struct ManyClientsOptions {
  LocalClusterShape shape{.server_count = 24, .drive_size = kGiB};
  std::vector<proto::SettingRecord> settings;
  std::filesystem::path directory = "/dev/shm";
  uint32_t client_count = 20'000;
  uint32_t writer_count = 4096;
  uint32_t process_count = 8;
  Duration start_duration = 1s;
  Duration phase_duration = 5s;
};

// Measures the start of a job, its idle clients with open files, the loss of the root shard's leader, new worker
// processes, and a restore after the writers have died. Returns one row for each phase.
Result<nlohmann::ordered_json> run_many_clients(RunState& run, const ManyClientsOptions& options);

}  // namespace dcfs::bench
