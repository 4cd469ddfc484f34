#include "runtime/flow/adaptive_window.h"

#include "common/timeouts.h"
#include "runtime/async/executor.h"

namespace dcfs {

AdaptiveWindow::AdaptiveWindow(Options options)
    : options_(options), size_(options.min_size), unloaded_latency_(timeouts::kUnloadedLatencyPeriod) {}

void AdaptiveWindow::record_completion(uint64_t byte_count, Duration latency, bool was_window_full) {
  constexpr double kMaxShrinkFactor = 0.5;
  const Duration unloaded_latency = unloaded_latency_.add_sample(std::max<Duration>(latency, 1us), get_time());
  const double target_seconds =
      std::min(options_.latency_factor * to_seconds(unloaded_latency), to_seconds(options_.max_latency));
  const double factor = std::max(1 - to_seconds(latency) / target_seconds, -kMaxShrinkFactor);
  if (factor > 0 && !was_window_full) return;
  const double size = static_cast<double>(size_) + factor * static_cast<double>(byte_count);
  size_ = std::clamp(static_cast<uint64_t>(std::max(size, 0.0)), options_.min_size, options_.max_size);
}

}  // namespace dcfs
