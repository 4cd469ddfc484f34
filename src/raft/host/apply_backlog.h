#pragma once

#include <deque>

#include "common/units.h"

namespace dcfs::raft {

// Measures for how long a replica has known that its oldest unapplied entry is committed.
class ApplyBacklog {
 public:
  Duration measure_age(uint64_t commit_index, uint64_t applied_index, TimePoint now) {
    while (!samples_.empty() && samples_.front().commit_index <= applied_index) samples_.pop_front();
    if (commit_index <= applied_index) return {};
    if (samples_.empty() || (commit_index > samples_.back().commit_index && now >= samples_.back().time + kResolution))
      samples_.push_back({commit_index, now});
    return now - samples_.front().time;
  }

 private:
  static constexpr Duration kResolution = 50ms;

  struct Sample {
    uint64_t commit_index = 0;
    TimePoint time;
  };

  std::deque<Sample> samples_;
};

}  // namespace dcfs::raft
