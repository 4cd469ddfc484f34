#include "raft/core/latency_detector.h"

#include "common/timeouts.h"

namespace dcfs::raft {
namespace {

using timeouts::kRaftHeartbeatInterval;

constexpr Duration kMinSlowLatency = kRaftHeartbeatInterval / 5;
constexpr int kLatencyRatio = 4;
constexpr Duration kObservationPeriod = 3 * timeouts::kMaxElectionTimeout;
constexpr size_t kMaxHandoverCount = 2;

}  // namespace

bool is_markedly_slower(Duration latency, Duration reference_latency) {
  return latency >= std::max(kMinSlowLatency, kLatencyRatio * reference_latency);
}

void LatencyDetector::record_tick(Duration quorum_latency, bool is_loaded) {
  const bool is_prompt = quorum_latency < kMinSlowLatency;
  prompt_tick_count_ = is_prompt ? prompt_tick_count_ + 1 : 0;
  slow_tick_count_ = is_prompt || is_loaded ? 0 : slow_tick_count_ + 1;
  min_latency_ = slow_tick_count_ > 1 ? std::min(min_latency_, quorum_latency) : quorum_latency;
  if (prompt_tick_count_ * kRaftHeartbeatInterval >= kObservationPeriod) slow_predecessors_.clear();
}

std::optional<Duration> LatencyDetector::get_probe_timeout(Duration handover_cost) const {
  if (slow_predecessors_.size() >= kMaxHandoverCount) return std::nullopt;
  if (slow_tick_count_ * kRaftHeartbeatInterval < std::max(kObservationPeriod, handover_cost)) return std::nullopt;
  return min_latency_ / kLatencyRatio;
}

}  // namespace dcfs::raft
