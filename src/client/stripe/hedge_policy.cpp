#include "client/stripe/hedge_policy.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs {

namespace {

constexpr Duration kMinHedgeDelay = 5ms;
// Read-ahead is not late until the application could have caught up with it.
constexpr int kReadAheadDelayFactor = 2;
constexpr Duration kMinSlowDriveDelay = 3 * timeouts::kMinSilenceTimeout;
constexpr int kSlowDriveDelayFactor = 4;

}  // namespace

HedgePolicy::HedgePolicy() { estimates_.fill({.mean = 2 * kMinHedgeDelay, .deviation = 2 * kMinHedgeDelay}); }

void HedgePolicy::record_latency(TrafficClass traffic_class, uint32_t length, Duration latency) {
  estimates_[get_estimate_index(traffic_class, length)].record_sample(latency);
}

Duration HedgePolicy::get_hedge_delay(TrafficClass traffic_class, uint32_t length, bool is_awaited) const {
  const Duration delay = estimates_[get_estimate_index(traffic_class, length)].get_upper_bound();
  return is_awaited ? std::max(kMinHedgeDelay, delay)
                    : std::max(timeouts::kMinSilenceTimeout, kReadAheadDelayFactor * delay);
}

Duration HedgePolicy::get_slow_drive_delay(TrafficClass traffic_class, uint32_t length) const {
  // A slow drive's own replies raise the estimates, but must not delay a read by 2 s.
  const Duration hedge_delay = get_hedge_delay(traffic_class, length, traffic_class == TrafficClass::kClientRead);
  return std::clamp(kSlowDriveDelayFactor * hedge_delay, kMinSlowDriveDelay, timeouts::kMaxTargetLatency);
}

}  // namespace dcfs
