#pragma once

#include <cstdint>

#include "common/units.h"

namespace dcfs {

// Measures the bandwidth and the completion latency of a device, and derives the scheduling quantum from them.
class BandwidthEstimator {
 public:
  // Call it when a transfer starts on an idle device.
  void start_busy_period(TimePoint now);
  void record_completion(uint64_t bytes, TimePoint now);
  // Records the `latency` of a transfer of `bytes` that had the device to itself.
  void record_probe(uint64_t bytes, Duration latency);

  // In bytes per second of busy time.
  double get_bandwidth() const;
  // A service time that is short for a client, but long enough to cover the completion latency.
  Duration get_quantum_duration() const;
  // The bytes that the device transfers in get_quantum_duration(). A multiple of kBlockSize.
  uint64_t get_quantum_bytes() const;

 private:
  // Exponentially decaying sums. The initial values are a slow device, with the weight of one short sample.
  double byte_sum_ = 16 * kKiB;
  double second_sum_ = 0.0005;

  uint64_t sample_bytes_ = 0;
  TimePoint sample_start_;
  Duration completion_latency_{};
};

}  // namespace dcfs
