#include "bench/process_usage.h"

#include <algorithm>
#include <ctime>

#include "common/files.h"
#include "common/units.h"

namespace dcfs::bench {
namespace {

// Returns the number after `label` in a status file of /proc, or 0.
uint64_t read_status_field(const std::filesystem::path& directory, const std::string& label) {
  const Result<std::string> text = read_text_file(directory / "status");
  const size_t position = text.is_ok() ? text->find('\n' + label) : std::string::npos;
  return position == std::string::npos ? 0 : std::strtoull(&(*text)[position + label.size() + 1], nullptr, 10);
}

double read_cpu_seconds(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return to_seconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace

ProcessUsage read_process_usage(const std::vector<pid_t>& processes) {
  ProcessUsage usage;
  for (const pid_t process : processes) {
    const std::filesystem::path directory = fmt::format("/proc/{}", process);
    usage.cpu_seconds += read_cpu_seconds(process);
    usage.max_resident_size = std::max(usage.max_resident_size, read_status_field(directory, "VmHWM:") * kKiB);
    std::error_code error;
    const uint64_t descriptor_count = std::distance(std::filesystem::directory_iterator(directory / "fd", error), {});
    usage.max_descriptor_count = std::max(usage.max_descriptor_count, descriptor_count);
    for (const auto& thread : std::filesystem::directory_iterator(directory / "task", error)) {
      usage.wake_up_count += read_status_field(thread.path(), "voluntary_ctxt_switches:");
    }
  }
  return usage;
}

}  // namespace dcfs::bench
