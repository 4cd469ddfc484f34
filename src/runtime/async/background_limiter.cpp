#include "runtime/async/background_limiter.h"

#include <algorithm>

namespace dcfs {
namespace {

constexpr Duration kLimitDuration = 1s;  // After a client read.
constexpr Duration kMinToleratedDelay = 500us;
constexpr int kStagesPerRead = 2;
constexpr int kAveragedStageCount = 32;
// On a shared core, work that takes a share of the time delays others by about that share of the kernel's scheduling
// period. Longer delays have another cause, which must not stop a rebuild.
constexpr Duration kSchedulingPeriod = 6ms;
// The share settles where delays beyond the tolerated one sum to kGrowthPerSecond / kDecreasePerToleratedDelay
// tolerated delays per second.
constexpr double kGrowthPerSecond = 1;
constexpr double kDecreasePerToleratedDelay = 0.15;
constexpr double kMaxDecrease = 0.5;

}  // namespace

void BackgroundLimiter::record_resumption(TrafficClass traffic_class, Duration cost, TimePoint now) {
  if (traffic_class == TrafficClass::kClientRead) limit_end_time_ = now + kLimitDuration;
  if (traffic_class < kFirstLimitedClass || now >= limit_end_time_) return;
  const auto interval = std::chrono::duration_cast<Duration>(cost / get_share());
  resume_time_ = std::max(resume_time_, now - cost - get_tolerated_delay()) + interval;
  if (resume_time_ > now) share_ = get_share() * (1 + kGrowthPerSecond * to_seconds(interval));
}

void BackgroundLimiter::record_read_stage(Duration duration) {
  mean_stage_duration_ += (duration - mean_stage_duration_) / kAveragedStageCount;
}

void BackgroundLimiter::record_delay(Duration delay, TimePoint now) {
  if (delay <= get_tolerated_delay() || now >= limit_end_time_) return;
  const double excess = to_seconds(delay) / to_seconds(get_tolerated_delay()) - 1;
  share_ = get_share() * (1 - std::min(kMaxDecrease, kDecreasePerToleratedDelay * excess));
}

Duration BackgroundLimiter::get_tolerated_delay() const {
  return std::max(kMinToleratedDelay, kStagesPerRead * mean_stage_duration_);
}

double BackgroundLimiter::get_share() const {
  return std::min(1.0, std::max(share_, to_seconds(get_tolerated_delay()) / to_seconds(kSchedulingPeriod)));
}

}  // namespace dcfs
