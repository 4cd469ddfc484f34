#include "common/descriptor_limit.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <chrono>

namespace dcfs {
namespace {

using Clock = std::chrono::steady_clock;

std::atomic<Clock::time_point> last_refusal_time = Clock::time_point::min();

rlimit get_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

}  // namespace

uint64_t raise_descriptor_limit() {
  rlimit limit = get_limit();
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return get_limit().rlim_cur;
}

uint64_t get_descriptor_limit() { return get_limit().rlim_cur; }

void reserve_standard_descriptors() {
  while (true) {
    const int descriptor = open("/", O_PATH | O_CLOEXEC);
    if (descriptor > STDERR_FILENO) close(descriptor);
    if (descriptor < 0 || descriptor > STDERR_FILENO) return;
  }
}

std::string describe_descriptor_limit() {
  return fmt::format("the process has reached its limit of {} open files: raise `ulimit -n` or LimitNOFILE",
                     get_limit().rlim_cur);
}

void record_connection_refusal() { last_refusal_time = Clock::now(); }

std::optional<Duration> get_connection_refusal_age() {
  const Clock::time_point refusal_time = last_refusal_time;
  if (refusal_time == Clock::time_point::min()) return std::nullopt;
  return Clock::now() - refusal_time;
}

}  // namespace dcfs
