#include "runtime/async/background_limiter.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace dcfs {
namespace {

// Returns the share of the time that an endless rebuild gets on a thread that may run for `quota` of every 100 ms, and
// the share for which the thread is stopped.
std::pair<double, double> measure_shares(Duration quota, bool has_readers) {
  constexpr Duration kPeriod = 100ms;
  constexpr Duration kStep = 100us;
  constexpr Duration kTotal = 60s;
  BackgroundLimiter limiter;
  std::vector<Duration> used_by_period(kTotal / kPeriod);
  Duration running_time{};
  Duration stopped_time{};
  for (TimePoint now; now.time_since_epoch() < kTotal; now = std::max(now, limiter.get_resume_time())) {
    Duration& used = used_by_period[now.time_since_epoch() / kPeriod];
    if (used >= quota) {
      const Duration delay = kPeriod - now.time_since_epoch() % kPeriod;
      stopped_time += delay;
      limiter.record_delay(delay, now += delay);
      continue;
    }
    if (has_readers) limiter.record_resumption(TrafficClass::kClientRead, 1us, now);
    limiter.record_resumption(TrafficClass::kGentleRebuild, kStep, now += kStep);
    used += kStep;
    running_time += kStep;
  }
  return {to_seconds(running_time) / to_seconds(kTotal), to_seconds(stopped_time) / to_seconds(kTotal)};
}

TEST(BackgroundLimiter, AThreadWithItsOwnCoreIsNotLimited) { EXPECT_GT(measure_shares(100ms, true).first, 0.95); }

TEST(BackgroundLimiter, NothingIsLimitedWithoutReaders) { EXPECT_NEAR(measure_shares(50ms, false).first, 0.5, 0.01); }

TEST(BackgroundLimiter, ACappedThreadUsesMostOfItsQuotaAndIsRarelyStopped) {
  const auto [running_share, stopped_share] = measure_shares(50ms, true);
  EXPECT_GT(running_share, 0.35);
  EXPECT_LT(stopped_share, 0.015);
}

// Returns the share of its first second that a rebuild gets on a thread that is 2 ms late at every step.
double measure_share_of_late_thread(Duration link_time) {
  constexpr Duration kStep = 100us;
  BackgroundLimiter limiter;
  for (int read_count = 0; read_count < 100; ++read_count) {
    limiter.record_read_stage(50us);
    limiter.record_read_stage(link_time);
  }
  Duration running_time{};
  for (TimePoint now; now.time_since_epoch() < 1s; now = std::max(now, limiter.get_resume_time())) {
    limiter.record_resumption(TrafficClass::kClientRead, 1us, now);
    limiter.record_delay(2ms, now);
    limiter.record_resumption(TrafficClass::kGentleRebuild, kStep, now += kStep);
    running_time += kStep;
  }
  return to_seconds(running_time);
}

TEST(BackgroundLimiter, DelaysMatterOnlyBesideFastReads) {
  EXPECT_NEAR(measure_share_of_late_thread(10us), 0.08, 0.05);
  EXPECT_GT(measure_share_of_late_thread(3ms), 0.5);
  EXPECT_GT(measure_share_of_late_thread(15ms), 0.95);
}

// Returns the share of the unpaused time that an endless rebuild gets beside client reads, on a thread that has its own
// core and is paused for `pause_duration` of every 40 ms, whether it runs or sleeps.
double measure_share_of_paused_thread(Duration pause_duration) {
  constexpr Duration kStep = 100us;
  constexpr Duration kPauseInterval = 40ms;
  constexpr Duration kTotal = 60s;
  BackgroundLimiter limiter;
  Duration running_time{};
  for (TimePoint now; now.time_since_epoch() < kTotal; now += kStep) {
    if (now.time_since_epoch() % kPauseInterval == Duration::zero())
      limiter.record_delay(pause_duration, now += pause_duration);
    limiter.record_read_stage(50us);
    limiter.record_read_stage(10us);
    limiter.record_resumption(TrafficClass::kClientRead, 1us, now);
    if (limiter.get_resume_time() > now) continue;
    limiter.record_resumption(TrafficClass::kGentleRebuild, kStep, now + kStep);
    running_time += kStep;
  }
  return to_seconds(running_time) / to_seconds(kTotal - kTotal / kPauseInterval * pause_duration);
}

TEST(BackgroundLimiterKnownIssueTest, PausesOfTheProcessDoNotLimitARebuild) {
  EXPECT_GT(measure_share_of_paused_thread(0ms), 0.9);
  // Expected to fail (O40): the limiter attributes each delay to the rebuild.
  const double paused_share = measure_share_of_paused_thread(2ms);
  RecordProperty("paused_share", std::to_string(paused_share));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(paused_share, 0.9), "paused_share");
}

}  // namespace
}  // namespace dcfs
