#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace dcfs::bench {

// What a set of processes has used since they started. A process that has ended counts for nothing.
struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t wake_up_count = 0;      // Voluntary context switches.
  uint64_t max_resident_size = 0;  // The largest peak RSS of one process.
  uint64_t max_descriptor_count = 0;
};

ProcessUsage read_process_usage(const std::vector<pid_t>& processes);

}  // namespace dcfs::bench
