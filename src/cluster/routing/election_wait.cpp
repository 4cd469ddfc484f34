#include "cluster/routing/election_wait.h"

#include <utility>

#include "common/timeouts.h"
#include "runtime/async/executor.h"

namespace dcfs {

void ElectionWait::record_report() {
  const TimePoint now = get_time();
  // No call outlasts such a gap, and the group may have had a leader that nobody called.
  if (std::exchange(last_report_time_, now) < now - timeouts::kNoProgressTimeout) first_report_time_ = now;
  if (now < first_report_time_ + timeouts::kNoProgressTimeout) last_counted_time_ = now;
}

}  // namespace dcfs
