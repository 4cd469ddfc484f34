#pragma once

#include <atomic>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "bench/file_set.h"
#include "common/files.h"

namespace dcfs::bench {

struct ReadSample {
  double scheduled_time = 0;
  double latency = 0;  // Seconds from the scheduled time, so a stall also counts against the reads that it delays.
};

// Issues uncached, verified reads at Poisson arrival times, whatever the file system's response. Files are chosen with
// a Zipf distribution, and offsets uniformly.
class OpenLoopReaders {
 public:
  OpenLoopReaders(RunState& run, FileSet files, const MountList& mounts, uint64_t read_size, double reads_per_second);
  ~OpenLoopReaders() { stop(); }

  // Waits for the reads in flight, and returns all samples.
  std::vector<ReadSample> stop();

 private:
  struct Request {
    double scheduled_time = 0;
    size_t mount_index = 0;
    size_t file_index = 0;
    uint64_t offset = 0;
  };

  Request draw_request();
  void begin_read();
  void issue_reads();

  RunState& run_;
  const FileSet files_;
  const uint64_t read_size_;
  std::vector<std::vector<UniqueDescriptor>> descriptors_;  // By mount, then by file.

  std::mutex mutex_;
  std::mt19937_64 random_;
  std::exponential_distribution<double> gap_distribution_;
  std::discrete_distribution<size_t> file_distribution_;
  double last_scheduled_time_ = 0;
  std::vector<ReadSample> samples_;
  size_t reading_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace dcfs::bench
