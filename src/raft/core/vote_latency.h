#pragma once

#include <algorithm>
#include <map>
#include <ranges>

#include "common/ids.h"
#include "common/units.h"

namespace dcfs::raft {

// The round trips of a replica's vote requests since it last had a leader.
class VoteLatency {
 public:
  void record_round_trip(ReplicaId voter_id, Duration round_trip) { round_trips_[voter_id] = round_trip; }
  // Returns the shortest of the voters' latest round trips. One voter alone may merely be slow, and gives 0.
  Duration get_min_round_trip() const {
    return round_trips_.size() < 2 ? Duration() : std::ranges::min(std::views::values(round_trips_));
  }

 private:
  std::map<ReplicaId, Duration> round_trips_;
};

}  // namespace dcfs::raft
