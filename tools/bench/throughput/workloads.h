#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "bench/file_set.h"
#include "bench/throughput/throughput_options.h"

namespace dcfs::bench {

struct WorkloadContext {
  RunState& run;
  const ThroughputOptions& options;
  MountList mounts;       // They have cached nothing.
  FileSet files;          // What the workload reads, or is to create.
  double start_time = 0;  // A workload may move it past its own preparation.
  std::atomic<uint64_t> transferred_bytes = 0;
  nlohmann::ordered_json details = nlohmann::ordered_json::object();  // Figures that only this workload has.
};

struct Workload {
  // The files that it creates. The others read the dataset, which has one file for each stream.
  enum class Output : uint8_t { kNone, kDataset, kOneStream, kFilePerWriter, kSharedFile };

  std::string_view name;
  std::string_view description;
  void (*run)(WorkloadContext&);
  Output output = Output::kNone;
};

// The first one writes the dataset.
std::span<const Workload> list_workloads();

}  // namespace dcfs::bench
