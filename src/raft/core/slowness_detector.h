#pragma once

#include "raft/core/latency_detector.h"

namespace dcfs::raft {

// Totals of the leader's thread.
struct ThreadTimes {
  Duration cpu_time{};      // Only that of its load.
  Duration wakeup_delay{};  // See Executor::get_wakeup_delay.
};

// Decides when a leader that is slow, but keeps its quorum, should hand over.
//
// A leader cannot tell its own slowness from that of the whole group. So the first handovers, one for each fault that
// a group tolerates, are prompt, and each further one in a row takes several times as long. That
// backoff is limited for a leader whose thread is not scheduled, which cannot be an effect of its leadership.
class SlownessDetector {
 public:
  // `slow_predecessors` are the leaders in a row that handed over because they were slow, oldest first.
  SlownessDetector(std::vector<ReplicaId> slow_predecessors, TimePoint now)
      : latency_(slow_predecessors),
        slow_predecessors_(std::move(slow_predecessors)),
        last_tick_time_(now),
        last_slow_time_(now) {}

  // Call it at each of the leader's ticks. A tick that is late counts as slow too.
  // A tick in which `times.cpu_time` rose by over half of the elapsed time never does: the load would follow
  // the leadership, and the handover would add to it.
  void record_tick(bool is_slow, Duration quorum_latency, TimePoint now, ThreadTimes times);
  void set_handover_cost(Duration cost) { handover_cost_ = cost; }
  bool is_too_slow() const;
  // Returns the time within which a quorum must answer a successor, or nothing if the leader should stay.
  std::optional<Duration> get_probe_timeout() const;
  // Returns 0 unless `replica_id` is a slow predecessor, and the highest value for the most recent one.
  size_t get_predecessor_rank(ReplicaId replica_id) const;
  // Returns the `slow_predecessors` of the replica that `leader_id` hands over to.
  std::vector<ReplicaId> list_slow_leaders(ReplicaId leader_id) const;

 private:
  LatencyDetector latency_;
  std::vector<ReplicaId> slow_predecessors_;
  Duration handover_cost_{};
  TimePoint last_tick_time_;
  ThreadTimes last_times_;
  TimePoint last_slow_time_;
  Duration slow_duration_{};     // Rises while the leader is slow, and falls more slowly while it is not.
  Duration starved_duration_{};  // The part of it in which the thread was mostly waiting to be scheduled.
};

}  // namespace dcfs::raft
