#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "runtime/async/mailbox.h"
#include "runtime/flow/io_scheduler.h"
#include "runtime/flow/link_pacer.h"

namespace dcfs {

// One direction of a network interface. It counts payload bytes and, if it has a bandwidth, delays them.
class NetworkThrottle {
 public:
  // 0 means unlimited.
  explicit NetworkThrottle(uint64_t bytes_per_second)
      : is_limited_(bytes_per_second > 0), throttle_(bytes_per_second) {}

  void set_bandwidth(uint64_t bytes_per_second) {
    is_limited_ = bytes_per_second > 0;
    throttle_ = Throttle(bytes_per_second);
  }

  // Makes transfers wait in `primary`, which belongs to the executor of `mailbox`. Both must outlive this throttle.
  void share_limit(NetworkThrottle& primary, const Mailbox& mailbox) {
    primary_ = &primary;
    primary_mailbox_ = &mailbox;
  }

  // Counts a transfer that needs no delay and returns true. Otherwise the caller must await transfer().
  bool try_transfer(TrafficClass traffic_class, uint64_t bytes);
  // Returns when the bytes have passed, or abandons them at `deadline`.
  Task<> transfer(TrafficClass traffic_class, uint64_t bytes, TimePoint deadline = TimePoint::max());

  Duration estimate_queue_delay(TrafficClass traffic_class) const;
  // Infinite without a limit.
  double get_measured_bandwidth() const;
  uint64_t get_transferred_bytes(TrafficClass traffic_class) const;

 private:
  bool is_throttled(TrafficClass traffic_class) const {
    return primary_->is_limited_ && traffic_class != TrafficClass::kControl;
  }
  Task<> transfer_in_primary(TrafficClass traffic_class, uint64_t bytes, TimePoint deadline);

  NetworkThrottle* primary_ = this;
  const Mailbox* primary_mailbox_ = nullptr;
  // The estimates of another thread's primary, as of this throttle's last transfer.
  std::array<Duration, kTrafficClassCount> primary_queue_delays_{};
  std::optional<double> primary_bandwidth_;

  std::atomic<bool> is_limited_;
  std::array<uint64_t, kTrafficClassCount> transferred_bytes_{};
  Throttle throttle_;
  IoScheduler scheduler_;
};

struct NetworkInterface {
  explicit NetworkInterface(uint64_t bytes_per_second) : outbound(bytes_per_second), inbound(bytes_per_second) {}

  NetworkThrottle outbound;
  NetworkThrottle inbound;
  std::unique_ptr<LinkScheduler> link_scheduler = std::make_unique<LinkScheduler>(std::make_shared<NetworkLink>());
};

}  // namespace dcfs
