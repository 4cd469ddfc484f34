#include "fuse/poll_policy.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "runtime/executor.h"

namespace dcfs::fuse {
namespace {

// One system call is a series of requests, two per path component. Polling this long for the next one costs less CPU
// than sleeping and being woken, and cuts the latency to a third.
constexpr Duration kShortPollPeriod = 50us;
// This covers a large transfer and the caller's next request. It costs CPU time, so it is used only if that is idle.
constexpr Duration kLongPollPeriod = 600us;
constexpr size_t kMinLargeTransferSize = 128 * kKiB;
constexpr Duration kSampleInterval = 5ms;

// Parses /proc/loadavg, such as "0.20 0.18 0.12 3/80 11206" for 3 threads.
std::optional<int> read_runnable_thread_count(int descriptor) {
  std::array<char, 128> bytes{};
  const std::string_view text(bytes.data(), std::max<ssize_t>(pread(descriptor, bytes.data(), bytes.size(), 0), 0));
  const size_t end = text.find('/');
  if (end == std::string_view::npos) return std::nullopt;
  int count = 0;
  std::from_chars(&bytes[text.rfind(' ', end) + 1], &bytes[end], count);
  return count;
}

}  // namespace

PollPolicy::PollPolicy() : load_file_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)) {
  if (cpu_set_t cores; sched_getaffinity(0, sizeof(cores), &cores) == 0) core_count_ = CPU_COUNT(&cores);
}

Duration PollPolicy::get_poll_period(size_t transfer_size) {
  return transfer_size >= kMinLargeTransferSize && has_idle_cores() ? kLongPollPeriod : kShortPollPeriod;
}

bool PollPolicy::has_idle_cores() {
  if (const TimePoint now = get_time(); now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    had_idle_cores_ = read_runnable_thread_count(load_file_.get()).value_or(core_count_) < core_count_ / 2;
  }
  return had_idle_cores_;
}

}  // namespace dcfs::fuse
