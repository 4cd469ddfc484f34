#pragma once

#include <array>
#include <bit>

#include "codec/stripe_layout.h"
#include "runtime/async/traffic_class.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs {

// Decides when a piece request is late, from the latencies of the earlier ones.
class HedgePolicy {
 public:
  HedgePolicy();

  void record_latency(TrafficClass traffic_class, uint32_t length, Duration latency);
  Duration get_mean_latency(TrafficClass traffic_class, uint32_t length) const {
    return estimates_[get_estimate_index(traffic_class, length)].mean;
  }
  // Returns the age at which a request for `length` bytes is worth hedging. `is_awaited` is false for read-ahead.
  Duration get_hedge_delay(TrafficClass traffic_class, uint32_t length, bool is_awaited) const;
  // Returns the age at which a request for `length` bytes shows that its drive is abnormally slow.
  Duration get_slow_drive_delay(TrafficClass traffic_class, uint32_t length) const;

 private:
  static constexpr size_t kSizeClassCount = std::bit_width(kMaxPieceSize / kBlockSize) + 1;

  // Each traffic class has its own queue on a drive, so the latency of one says nothing about another.
  static size_t get_estimate_index(TrafficClass traffic_class, uint32_t length) {
    return static_cast<size_t>(traffic_class) * kSizeClassCount + std::bit_width(length / kBlockSize);
  }

  std::array<LatencyEstimate, kTrafficClassCount * kSizeClassCount> estimates_;
};

}  // namespace dcfs
