#pragma once

#include <sys/types.h>

#include <cstdint>

namespace dcfs::bench {

struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t anonymous_bytes = 0;  // Resident, without mapped files.
  uint64_t descriptor_count = 0;
};

// Returns zeros if the process has ended.
ProcessUsage read_process_usage(pid_t pid);

}  // namespace dcfs::bench
