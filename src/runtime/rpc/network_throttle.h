#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "runtime/rpc/transport.h"

namespace dcfs {

// A test aid that limits the frames of a process's connections like a traffic shaper: each direction is one token
// bucket with a FIFO queue. It lies below the pacers, which have to find its rate as they find that of a real link.
// Control connections bypass it. Thread-safe.
class NetworkThrottle {
 public:
  // In each direction. 0 means unlimited. It also applies to the existing connections.
  void set_bandwidth(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // This throttle must outlive the result.
  std::unique_ptr<Connection> wrap_connection(std::unique_ptr<Connection> connection);

 private:
  class ThrottledConnection;

  // Adds `byte_count` to the queue that is empty at `idle_time`, and returns the time at which they have passed.
  TimePoint reserve_bytes(TimePoint& idle_time, uint64_t byte_count, uint64_t burst_bytes);

  std::atomic<uint64_t> bytes_per_second_ = 0;
  std::mutex mutex_;
  TimePoint outbound_idle_time_;
  TimePoint inbound_idle_time_;
};

}  // namespace dcfs
