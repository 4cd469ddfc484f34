#include "bench/metadata/process_usage.h"

#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

namespace dcfs::bench {

ProcessUsage read_process_usage(pid_t pid) {
  ProcessUsage usage;
  clockid_t clock = 0;
  if (timespec time{}; clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0) {
    usage.cpu_seconds = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_pages >> resident_pages >> shared_pages;
  usage.anonymous_bytes = (resident_pages - shared_pages) * getpagesize();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       !error && entry != std::filesystem::end(entry); entry.increment(error)) {
    ++usage.descriptor_count;
  }
  return usage;
}

}  // namespace dcfs::bench
