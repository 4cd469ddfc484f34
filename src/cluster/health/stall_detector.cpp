#include "cluster/health/stall_detector.h"

#include "common/timeouts.h"

namespace dcfs {
namespace {

constexpr Duration kTickInterval = timeouts::kSessionRenewalInterval;
constexpr Duration kMaxTickGap = 2 * kTickInterval;

static_assert(kMaxTickGap + 2 * timeouts::kSessionRenewalInterval < timeouts::kSessionTerm,
              "a stall that is too short to be detected must not expire a session");

}  // namespace

StallDetector::StallDetector() { scope_.spawn(record_ticks()); }

TimePoint StallDetector::get_last_stall_end() const {
  return get_time() - last_tick_time_ > kMaxTickGap ? get_time() : last_stall_end_;
}

Task<> StallDetector::record_ticks() {
  while (true) {
    co_await sleep_for(kTickInterval);
    const TimePoint tick_time = get_time();
    last_stall_end_ = get_last_stall_end();
    last_tick_time_ = tick_time;
  }
}

}  // namespace dcfs
