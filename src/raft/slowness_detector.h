#pragma once

#include "raft/protocol.h"

namespace dcfs::raft {

// Decides when a leader that is slow, but keeps its quorum, should hand over.
//
// A leader cannot tell its own slowness from that of the whole group. So the first handovers, one for each fault that
// a group tolerates, are prompt, and each further one in a row takes several times as long.
class SlownessDetector {
 public:
  // `handover_count` is the number of predecessors in a row that handed over because they were slow.
  SlownessDetector(uint32_t handover_count, TimePoint now)
      : handover_count_(handover_count), last_tick_time_(now), last_slow_time_(now) {}

  // Call it at each of the leader's ticks. A tick that is late counts as slow too.
  void record_tick(bool is_slow, TimePoint now);
  void set_handover_cost(Duration cost) { handover_cost_ = cost; }
  bool should_hand_over() const;
  uint32_t get_handover_count() const { return handover_count_; }

 private:
  uint32_t handover_count_;
  Duration handover_cost_{};
  TimePoint last_tick_time_;
  TimePoint last_slow_time_;
  Duration slow_duration_{};  // Rises while the leader is slow, and falls more slowly while it is not.
};

}  // namespace dcfs::raft
