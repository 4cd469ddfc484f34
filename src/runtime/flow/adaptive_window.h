#pragma once

#include "runtime/flow/windowed_minimum.h"

namespace dcfs {

// A limit on the bytes in progress that follows the bandwidth of whatever serves them.
//
// It grows while operations complete sooner than a target latency, and shrinks while they complete later. By Little's
// law it settles at bandwidth x target. The target is a multiple of the unloaded latency: the lowest one seen recently.
class AdaptiveWindow {
 public:
  struct Options {
    uint64_t min_size = 0;  // Also the initial size.
    uint64_t max_size = 0;
    double latency_factor = 2;  // The target over the unloaded latency. Above 1.
    // Bounds the target, because under sustained overload even the lowest latency includes a queue.
    Duration max_latency{};
  };

  explicit AdaptiveWindow(Options options);

  uint64_t get_size() const { return size_; }
  // Over one window of completions, the size at most doubles or halves. It grows only if `was_window_full`.
  void record_completion(uint64_t byte_count, Duration latency, bool was_window_full);

 private:
  Options options_;
  uint64_t size_;
  WindowedMinimum unloaded_latency_;
};

}  // namespace dcfs
