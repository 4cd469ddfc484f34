#include "raft/slowness_detector.h"

#include <algorithm>
#include <utility>

namespace dcfs::raft {
namespace {

constexpr Duration kMaxSlowDuration = 800ms;
// One stall, however long, is not enough for a handover.
constexpr Duration kMaxTickWeight = 400ms;
// A leader that is slow for over a third of the time eventually hands over.
constexpr int kRecoveryDivisor = 2;
constexpr uint32_t kPromptHandoverCount = 2;
constexpr int kBackoffFactor = 8;
constexpr uint32_t kMaxBackoffCount = 3;
// A leader that is not slow for this long shows that the group as a whole is not.
constexpr Duration kBackoffResetDuration = 3s;

}  // namespace

void SlownessDetector::record_tick(bool is_slow, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(last_tick_time_, now), kMaxTickWeight);
  if (is_slow || elapsed > 2 * kHeartbeatInterval) {
    slow_duration_ += elapsed;
    last_slow_time_ = now;
    return;
  }
  slow_duration_ = std::max(slow_duration_ - elapsed / kRecoveryDivisor, Duration::zero());
  if (now < last_slow_time_ + kBackoffResetDuration) return;
  slow_duration_ = {};
  handover_count_ = 0;
}

bool SlownessDetector::should_hand_over() const {
  Duration limit = kMaxSlowDuration;
  const uint32_t backoff_end = std::min(handover_count_, kPromptHandoverCount + kMaxBackoffCount - 1);
  for (uint32_t count = kPromptHandoverCount; count <= backoff_end; ++count) limit *= kBackoffFactor;
  return last_slow_time_ == last_tick_time_ && slow_duration_ >= std::max(limit, handover_cost_);
}

}  // namespace dcfs::raft
