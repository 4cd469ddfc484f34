#include "raft/core/slowness_detector.h"

#include <algorithm>
#include <utility>

#include "common/timeouts.h"

namespace dcfs::raft {
namespace {

constexpr Duration kMaxSlowDuration = 800ms;
// One stall, however long, is not enough for a handover.
constexpr Duration kMaxTickWeight = 400ms;
// A leader that is slow for over a third of the time eventually hands over.
constexpr int kRecoveryDivisor = 2;
constexpr size_t kPromptHandoverCount = 2;
constexpr int kBackoffFactor = 8;
constexpr size_t kMaxBackoffCount = 3;
constexpr Duration kMaxStarvedDuration = 3 * kMaxSlowDuration;
// A leader that is not slow for this long shows that the group as a whole is not.
constexpr Duration kBackoffResetDuration = 3s;

}  // namespace

void SlownessDetector::record_tick(bool is_slow, Duration quorum_latency, TimePoint now, ThreadTimes times) {
  const ThreadTimes last_times = std::exchange(last_times_, times);
  const bool is_loaded = times.cpu_time - last_times.cpu_time > (now - last_tick_time_) / 2;
  const bool is_starved = times.wakeup_delay - last_times.wakeup_delay > (now - last_tick_time_) / 2;
  latency_.record_tick(quorum_latency, is_loaded);
  const Duration elapsed = std::min(now - std::exchange(last_tick_time_, now), kMaxTickWeight);
  if (!is_loaded && (is_slow || elapsed > 2 * timeouts::kRaftHeartbeatInterval)) {
    slow_duration_ += elapsed;
    if (is_starved) starved_duration_ += elapsed;
    last_slow_time_ = now;
    return;
  }
  slow_duration_ = std::max(slow_duration_ - elapsed / kRecoveryDivisor, Duration::zero());
  starved_duration_ = std::min(starved_duration_, slow_duration_);
  if (now < last_slow_time_ + kBackoffResetDuration) return;
  slow_duration_ = starved_duration_ = {};
  slow_predecessors_.clear();
}

bool SlownessDetector::is_too_slow() const {
  Duration limit = kMaxSlowDuration;
  for (size_t count = kPromptHandoverCount; count <= slow_predecessors_.size(); ++count) limit *= kBackoffFactor;
  if (starved_duration_ >= kMaxStarvedDuration) limit = kMaxStarvedDuration;
  return last_slow_time_ == last_tick_time_ && slow_duration_ >= std::max(limit, handover_cost_);
}

std::optional<Duration> SlownessDetector::get_probe_timeout() const {
  return is_too_slow() ? timeouts::kRaftHeartbeatInterval : latency_.get_probe_timeout(handover_cost_);
}

size_t SlownessDetector::get_predecessor_rank(ReplicaId replica_id) const {
  return slow_predecessors_.rend() - std::find(slow_predecessors_.rbegin(), slow_predecessors_.rend(), replica_id);
}

std::vector<ReplicaId> SlownessDetector::list_slow_leaders(ReplicaId leader_id) const {
  std::vector<ReplicaId> leader_ids = is_too_slow() ? slow_predecessors_ : latency_.get_slow_predecessors();
  leader_ids.push_back(leader_id);
  if (leader_ids.size() >= kPromptHandoverCount + kMaxBackoffCount) leader_ids.erase(leader_ids.begin());
  return leader_ids;
}

}  // namespace dcfs::raft
