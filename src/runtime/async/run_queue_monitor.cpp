#include "runtime/async/run_queue_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

namespace dcfs {
namespace {

constexpr Duration kSamplingDuration = 1s;
// A sample takes a system call. A delay of at least kMinSampledDelay gets one at once.
constexpr Duration kSampleInterval = 2ms;
constexpr Duration kMinSampledDelay = 500us;
// Not every kernel counts the time for which a CPU quota stops a thread, so a longer delay counts in full.
constexpr Duration kMaxAttributedDelay = 6ms;

thread_local RunQueueMonitor* current_monitor = nullptr;

}  // namespace

RunQueueMonitor::RunQueueMonitor() { current_monitor = this; }

RunQueueMonitor::~RunQueueMonitor() { current_monitor = nullptr; }

RunQueueMonitor* RunQueueMonitor::find_current() { return current_monitor; }

void RunQueueMonitor::record_background_work(TimePoint now) {
  if (now >= sampling_end_time_) total_wait_.reset();
  sampling_end_time_ = now + kSamplingDuration;
}

Duration RunQueueMonitor::attribute_delay(Duration delay, TimePoint now) {
  if (now >= sampling_end_time_ || (delay < kMinSampledDelay && now < sample_time_ + kSampleInterval)) return delay;
  sample_time_ = now;
  const std::optional<Duration> previous_wait = std::exchange(total_wait_, read_total_wait());
  if (!previous_wait || !total_wait_ || delay > kMaxAttributedDelay) return delay;
  return std::min(delay, *total_wait_ - *previous_wait);
}

// The file has the nanoseconds on a core, and those in a run queue. Both are 0 if the kernel does not count them.
std::optional<Duration> RunQueueMonitor::read_total_wait() {
  if (!statistics_file_) statistics_file_.emplace(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 80> text{};
  if (pread(statistics_file_->get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  char* second_field = nullptr;
  if (std::strtoll(text.data(), &second_field, 10) == 0) return std::nullopt;
  return Duration(std::strtoll(second_field, nullptr, 10));
}

}  // namespace dcfs
