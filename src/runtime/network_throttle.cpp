#include "runtime/network_throttle.h"

#include <limits>

namespace dcfs {

bool NetworkThrottle::try_transfer(TrafficClass traffic_class, uint64_t bytes) {
  if (bytes > 0 && is_throttled(traffic_class)) return false;
  transferred_bytes_[static_cast<size_t>(traffic_class)] += bytes;
  return true;
}

Task<> NetworkThrottle::transfer(TrafficClass traffic_class, uint64_t bytes, TimePoint deadline) {
  const auto transfer_slice = [this, traffic_class](uint64_t, uint64_t length) -> Task<Status> {
    co_await throttle_.transfer(length);
    transferred_bytes_[static_cast<size_t>(traffic_class)] += length;
    co_return Status();
  };
  co_await run_with_deadline(scheduler_.run(traffic_class, bytes, transfer_slice), deadline);
}

Duration NetworkThrottle::estimate_queue_delay(TrafficClass traffic_class) const {
  return is_throttled(traffic_class) ? scheduler_.estimate_queue_delay(traffic_class) : Duration::zero();
}

double NetworkThrottle::get_measured_bandwidth() const {
  return is_limited_ ? scheduler_.get_measured_bandwidth() : std::numeric_limits<double>::infinity();
}

uint64_t NetworkThrottle::get_transferred_bytes(TrafficClass traffic_class) const {
  return transferred_bytes_[static_cast<size_t>(traffic_class)];
}

}  // namespace dcfs
