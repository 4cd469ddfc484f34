#include "runtime/flow/network_throttle.h"

#include <limits>

namespace dcfs {

bool NetworkThrottle::try_transfer(TrafficClass traffic_class, uint64_t bytes) {
  if (bytes > 0 && is_throttled(traffic_class)) return false;
  transferred_bytes_[static_cast<size_t>(traffic_class)] += bytes;
  return true;
}

Task<> NetworkThrottle::transfer(TrafficClass traffic_class, uint64_t bytes, TimePoint deadline) {
  if (primary_ != this) co_return co_await transfer_in_primary(traffic_class, bytes, deadline);
  const auto transfer_slice = [this, traffic_class](uint64_t, uint64_t length) -> Task<Status> {
    co_await throttle_.transfer(length);
    transferred_bytes_[static_cast<size_t>(traffic_class)] += length;
    co_return Status();
  };
  co_await run_with_deadline(scheduler_.run(traffic_class, bytes, transfer_slice), deadline);
}

Task<> NetworkThrottle::transfer_in_primary(TrafficClass traffic_class, uint64_t bytes, TimePoint deadline) {
  const auto [queue_delay, bandwidth] = co_await primary_mailbox_->call(
      [&primary = *primary_, traffic_class, bytes, deadline]() -> Task<std::pair<Duration, double>> {
        co_await primary.transfer(traffic_class, bytes, deadline);
        co_return {primary.estimate_queue_delay(traffic_class), primary.get_measured_bandwidth()};
      });
  primary_queue_delays_[static_cast<size_t>(traffic_class)] = queue_delay;
  primary_bandwidth_ = bandwidth;
}

Duration NetworkThrottle::estimate_queue_delay(TrafficClass traffic_class) const {
  if (!is_throttled(traffic_class)) return Duration::zero();
  return primary_ == this ? scheduler_.estimate_queue_delay(traffic_class)
                          : primary_queue_delays_[static_cast<size_t>(traffic_class)];
}

double NetworkThrottle::get_measured_bandwidth() const {
  if (!primary_->is_limited_) return std::numeric_limits<double>::infinity();
  return primary_bandwidth_.value_or(scheduler_.get_measured_bandwidth());
}

uint64_t NetworkThrottle::get_transferred_bytes(TrafficClass traffic_class) const {
  return transferred_bytes_[static_cast<size_t>(traffic_class)];
}

}  // namespace dcfs
