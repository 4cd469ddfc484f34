#pragma once

#include "bench/faults/random_source.h"
#include "bench/faults/system_call_recorder.h"

// What the threads of the workload do. All clients work on the same files at the same time.
namespace dcfs::bench {

struct WorkerContext {
  SystemCallRecorder& calls;
  RandomSource& random;
  std::filesystem::path root;       // Holds the dataset.
  std::filesystem::path directory;  // Of the current round. It exists.
  TimePoint deadline;
};

// Works until the deadline or the first failure.
using Worker = void (*)(WorkerContext& context);

// The workers that each client runs.
std::span<const Worker> list_workers();

// Writes the files that stay for the whole run, unless they exist.
Status create_dataset(const std::filesystem::path& root);
bool has_dataset(const std::filesystem::path& root);

// These read every file and directory, past the client's cache. They return false if an operation failed.
bool read_back_round(WorkerContext& context);
bool read_back_dataset(WorkerContext& context);

}  // namespace dcfs::bench
