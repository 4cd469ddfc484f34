#pragma once

#include <functional>

#include "common/status.h"
#include "runtime/task_scope.h"
#include "runtime/traffic_class.h"

namespace dcfs {

// Models a device of limited bandwidth: one FIFO server with no saved-up burst and no knowledge of priorities.
class Throttle {
 public:
  // 0 means unlimited.
  explicit Throttle(uint64_t bytes_per_second);

  // Returns when the modelled device has transferred `bytes`, after everything submitted earlier.
  Task<> transfer(uint64_t bytes);
};

// Orders all the transfers of one drive, or of one direction of a network interface, by traffic class.
class IoScheduler {
 public:
  // Transfers the bytes [offset, offset + length) of a request. `offset` is a multiple of kBlockSize.
  using SliceFunction = std::function<Task<Status>(uint64_t offset, uint64_t length)>;

  IoScheduler();

  // Cuts a request of `length` bytes into slices and calls `transfer_slice` for each when its turn comes. Slices may
  // run concurrently. Returns the first error, after all started slices have ended.
  Task<Status> run(TrafficClass traffic_class, uint64_t length, SliceFunction transfer_slice);
  // Estimates how long a new request of `traffic_class` would wait, from the queued bytes and the measured bandwidth.
  Duration estimate_queue_delay(TrafficClass traffic_class) const;
};

}  // namespace dcfs
