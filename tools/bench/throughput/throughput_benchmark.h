#pragma once

#include "bench/throughput/workloads.h"

namespace dcfs::bench {

// Runs the selected workloads, each on new mounts, and returns their figures by name. Whatever a workload writes is
// read back afterwards. A wrong byte or a failed operation ends the run early, and is recorded in `run`.
Result<nlohmann::ordered_json> run_throughput_benchmark(RunState& run, const ThroughputOptions& options);
std::string format_throughput(const nlohmann::ordered_json& workloads);

}  // namespace dcfs::bench
