#pragma once

#include "runtime/async/task_scope.h"

namespace dcfs {

// Notices when its executor did not run, as during a pause of the process. Nothing could be sent or received then, so
// a peer's silence counts only from the end of the last stall.
class StallDetector {
 public:
  StallDetector();

  // Returns the time of construction if there was no stall. It is correct in the first task that runs after one.
  TimePoint get_last_stall_end() const;
  // Counts the time until now as a stall, although the executor ran.
  void record_stall() { last_stall_end_ = get_time(); }

 private:
  Task<> record_ticks();

  TimePoint last_tick_time_ = get_time();
  TimePoint last_stall_end_ = get_time();
  TaskScope scope_;
};

}  // namespace dcfs
