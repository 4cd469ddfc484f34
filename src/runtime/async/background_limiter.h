#pragma once

#include "common/units.h"
#include "runtime/async/traffic_class.h"

namespace dcfs {

// Limits the part of a thread's time that gentle rebuild and maintenance get while the thread serves client reads.
//
// Priorities within the thread suffice only while it has a core of its own. If the cores are shared or capped, the work
// that these classes cause, on this and other threads, keeps the whole thread from running. The limit therefore falls
// whenever the thread reacts late, and rises while it does not. A delay is late only if it is longer than a read's time
// on the drive and the link, so a rebuild that one of those limits is not slowed.
class BackgroundLimiter {
 public:
  static constexpr TrafficClass kFirstLimitedClass = TrafficClass::kGentleRebuild;

  void record_resumption(TrafficClass traffic_class, Duration cost, TimePoint now);
  // Records how long a client read takes on its drive, or on its link. Call it for both.
  void record_read_stage(Duration duration);
  // Records that the thread could not have noticed a request for `delay`.
  void record_delay(Duration delay, TimePoint now);
  // When the limited classes may run again.
  TimePoint get_resume_time() const { return resume_time_; }

 private:
  Duration get_tolerated_delay() const;
  double get_share() const;

  double share_ = 0;  // Before the minimum is applied.
  Duration mean_stage_duration_{};
  TimePoint limit_end_time_ = TimePoint::min();
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace dcfs
