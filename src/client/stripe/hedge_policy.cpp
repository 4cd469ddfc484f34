#include "client/stripe/hedge_policy.h"

#include <algorithm>

namespace dcfs {

namespace {

constexpr int kAveragedSampleCount = 16;
constexpr int kLateDeviationCount = 4;
constexpr Duration kMinHedgeDelay = 5ms;
// Read-ahead is not late until the application could have caught up with it.
constexpr Duration kMinReadAheadHedgeDelay = 100ms;
constexpr int kReadAheadDelayFactor = 2;
constexpr Duration kMinSlowDriveDelay = 300ms;
// A slow drive's own replies raise the estimates, but must not delay a read by 2 s.
constexpr Duration kMaxSlowDriveDelay = 1500ms;
constexpr int kSlowDriveDelayFactor = 4;
constexpr uint64_t kReadBytesPerHedgeByte = 32;

}  // namespace

void HedgePolicy::record_latency(TrafficClass traffic_class, uint32_t length, Duration latency) {
  LatencyEstimate& estimate = estimates_[get_estimate_index(traffic_class, length)];
  const Duration error = latency - estimate.mean;
  estimate.mean += error / kAveragedSampleCount;
  estimate.deviation += (std::chrono::abs(error) - estimate.deviation) / kAveragedSampleCount;
}

Duration HedgePolicy::get_hedge_delay(TrafficClass traffic_class, uint32_t length) const {
  const LatencyEstimate& estimate = estimates_[get_estimate_index(traffic_class, length)];
  const Duration delay = estimate.mean + kLateDeviationCount * estimate.deviation;
  return traffic_class == TrafficClass::kClientRead ? std::max(kMinHedgeDelay, delay)
                                                    : std::max(kMinReadAheadHedgeDelay, kReadAheadDelayFactor * delay);
}

Duration HedgePolicy::get_slow_drive_delay(TrafficClass traffic_class, uint32_t length) const {
  return std::clamp(kSlowDriveDelayFactor * get_hedge_delay(traffic_class, length), kMinSlowDriveDelay,
                    kMaxSlowDriveDelay);
}

void HedgePolicy::earn_budget(uint64_t read_bytes) {
  budget_ = std::min(kMaxBudget, budget_ + read_bytes / kReadBytesPerHedgeByte);
}

bool HedgePolicy::try_spend_budget(uint64_t hedge_bytes) {
  if (hedge_bytes > budget_) return false;
  budget_ -= hedge_bytes;
  return true;
}

}  // namespace dcfs
