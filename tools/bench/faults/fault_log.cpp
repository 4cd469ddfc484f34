#include "bench/faults/fault_log.h"

namespace dcfs::bench {

TimePoint get_history_time() {
  using std::chrono::steady_clock;
  static const Duration kOffset =
      std::chrono::system_clock::now().time_since_epoch() - steady_clock::now().time_since_epoch();
  return steady_clock::now() + kOffset;
}

void FaultLog::begin_outage(history::Outage outage) {
  const std::lock_guard lock(mutex_);
  outage.start_time = get_history_time();
  outages_.push_back(outage);
}

void FaultLog::end_outage(std::optional<history::ClientId> client) {
  const std::lock_guard lock(mutex_);
  for (history::Outage& outage : outages_) {
    if (outage.client == client) outage.end_time = std::min(outage.end_time, get_history_time());
  }
}

void FaultLog::copy_to(history::History& history) const {
  const std::lock_guard lock(mutex_);
  history.outages = outages_;
}

}  // namespace dcfs::bench
