#pragma once

#include <optional>

#include "raft/core/protocol.h"

namespace dcfs::raft {

// Whether `latency` delays callers noticeably, and is several times `reference_latency`.
bool is_markedly_slower(Duration latency, Duration reference_latency);

// Decides when a leader whose quorum answers within each heartbeat interval, but never promptly, should look for a
// successor with a much lower latency. It uses the lowest latency of a long period, which bursts of load do not raise.
class LatencyDetector {
 public:
  // After as many `slow_predecessors` as a group tolerates faults, the latency probably follows the leadership. There
  // is then no handover until it has been low for a while.
  explicit LatencyDetector(std::vector<ReplicaId> slow_predecessors)
      : slow_predecessors_(std::move(slow_predecessors)) {}

  // Call it at each of the leader's ticks, with the time that a quorum took to answer the previous one.
  void record_tick(Duration quorum_latency, bool is_loaded);
  // Returns the latency that a successor must stay below, or nothing if the leader should stay.
  std::optional<Duration> get_probe_timeout(Duration handover_cost) const;
  const std::vector<ReplicaId>& get_slow_predecessors() const { return slow_predecessors_; }

 private:
  std::vector<ReplicaId> slow_predecessors_;
  // Of the latest ticks in a row.
  int64_t slow_tick_count_ = 0;
  int64_t prompt_tick_count_ = 0;
  Duration min_latency_{};  // Of the slow ticks.
};

}  // namespace dcfs::raft
