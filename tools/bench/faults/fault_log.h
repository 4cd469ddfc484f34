#pragma once

#include <mutex>

#include "bench/history/history.h"

namespace dcfs::bench {

// The monotonic clock, offset once per process so that it counts from the Unix epoch. Histories from machines with
// synchronized clocks can be merged, and later steps of the wall clock have no effect.
TimePoint get_history_time();

// The periods in which clients or all servers were away. Thread-safe.
class FaultLog {
 public:
  // `client` is unset for an outage of all clients.
  void begin_outage(history::Outage outage);
  void end_outage(std::optional<history::ClientId> client);
  void copy_to(history::History& history) const;

 private:
  mutable std::mutex mutex_;
  std::vector<history::Outage> outages_;
};

}  // namespace dcfs::bench
