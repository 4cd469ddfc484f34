#pragma once

#include "common/units.h"

namespace dcfs {

// The reports that the election of one Raft group waits for a voter, which postpone timeouts. A candidate that restarts
// begins its wait anew, so reports count for only a bounded time until the group has had a leader.
class ElectionWait {
 public:
  void record_report();
  void record_leader() { last_report_time_ = TimePoint::min(); }
  // Returns the time of the last report that counts.
  TimePoint get_last_time() const { return last_counted_time_; }

 private:
  TimePoint first_report_time_;
  TimePoint last_report_time_ = TimePoint::min();
  TimePoint last_counted_time_ = TimePoint::min();
};

}  // namespace dcfs
