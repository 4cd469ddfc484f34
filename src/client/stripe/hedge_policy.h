#pragma once

#include <array>
#include <bit>

#include "codec/stripe_layout.h"
#include "runtime/traffic_class.h"

namespace dcfs {

// Decides when a piece request is late, and whether the client can afford to hedge it by reconstruction.
class HedgePolicy {
 public:
  void record_latency(TrafficClass traffic_class, uint32_t length, Duration latency);
  // Returns the age at which a request for `length` bytes is worth hedging.
  Duration get_hedge_delay(TrafficClass traffic_class, uint32_t length) const;
  // Returns the age at which a request for `length` bytes shows that its drive is abnormally slow.
  Duration get_slow_drive_delay(TrafficClass traffic_class, uint32_t length) const;

  // Hedges may add a small fraction to the bytes that are read, so they cannot overload a saturated cluster.
  void earn_budget(uint64_t read_bytes);
  bool try_spend_budget(uint64_t hedge_bytes);

 private:
  static constexpr uint64_t kMaxBudget = 4 * kMiB;

  // Moving averages, as in TCP's retransmission timer.
  struct LatencyEstimate {
    Duration mean = 10ms;
    Duration deviation = 10ms;
  };

  static constexpr size_t kSizeClassCount = std::bit_width(kMaxPieceSize / kBlockSize) + 1;

  // Each traffic class has its own queue on a drive, so the latency of one says nothing about another.
  static size_t get_estimate_index(TrafficClass traffic_class, uint32_t length) {
    return static_cast<size_t>(traffic_class) * kSizeClassCount + std::bit_width(length / kBlockSize);
  }

  std::array<LatencyEstimate, kTrafficClassCount * kSizeClassCount> estimates_;
  uint64_t budget_ = kMaxBudget / 4;
};

}  // namespace dcfs
