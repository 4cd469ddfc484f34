#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>

#include "common/status.h"
#include "runtime/bandwidth_estimator.h"
#include "runtime/task_scope.h"
#include "runtime/traffic_class.h"

namespace dcfs {

// Models a device of limited bandwidth: one FIFO server with no saved-up burst and no knowledge of priorities.
class Throttle {
 public:
  // 0 means unlimited.
  explicit Throttle(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns when the modelled device has transferred `bytes`, after everything submitted earlier.
  Task<> transfer(uint64_t bytes);
  // Submits `bytes` and returns their completion time, so that the caller can overlap the real transfer with the wait.
  TimePoint reserve(uint64_t bytes);

 private:
  uint64_t bytes_per_second_;
  TimePoint busy_until_;
};

// Orders all the transfers of one drive, or of one direction of a network interface, by traffic class.
//
// Classes are served in the order of TrafficClass, except that a class that has fallen below its guaranteed share goes
// first. Requests of one class are served by precedence, and then in arrival order. The device holds about two slices
// at a time: one in service, and one that covers the completion latency. kControl requests start at once. Must outlive
// its requests.
class IoScheduler {
 public:
  // Transfers the bytes [offset, offset + length) of a request. `offset` is a multiple of kBlockSize. A slice occupies
  // the device until it returns, so it must wait for nothing but the device.
  using SliceFunction = std::function<Task<Status>(uint64_t offset, uint64_t length)>;

  enum class Precedence : uint8_t { kHigh, kNormal };

  IoScheduler() = default;
  IoScheduler(const IoScheduler&) = delete;
  IoScheduler& operator=(const IoScheduler&) = delete;

  // Cuts a request of `length` bytes into slices and calls `transfer_slice` for each when its turn comes. Slices may
  // run concurrently. Returns the first error, after all started slices have ended.
  Task<Status> run(TrafficClass traffic_class, uint64_t length, SliceFunction transfer_slice,
                   Precedence precedence = Precedence::kNormal);
  // Estimates how long a new request of `traffic_class` would wait, from the queued bytes and the measured bandwidth.
  Duration estimate_queue_delay(TrafficClass traffic_class) const;
  // Bytes per second of busy time.
  double get_measured_bandwidth() const { return estimator_.get_bandwidth(); }

 private:
  struct Request;
  class Slice;

  struct ClassQueue {
    std::list<Request*> requests;
    uint64_t queued_bytes = 0;
    // The bytes that the guaranteed share owes this class. Negative after it has used idle capacity.
    double credit = 0;
  };

  // A probe lets the device drain and then runs one slice alone, to measure the completion latency.
  enum class ProbeState { kNone, kDraining, kRunning };

  bool has_background_requests() const;
  bool has_capacity(size_t class_index) const;
  uint64_t get_slice_length(size_t class_index, uint64_t remaining_bytes) const;
  std::optional<size_t> select_class() const;
  void charge_class(size_t class_index, uint64_t bytes);
  void dispatch_slices();
  void dequeue_request(Request& request);
  Task<> run_slice(Request& request, uint64_t offset, Slice slice);

  std::array<ClassQueue, kTrafficClassCount> queues_;
  BandwidthEstimator estimator_;
  uint64_t in_flight_bytes_ = 0;
  size_t in_flight_count_ = 0;
  ProbeState probe_state_ = ProbeState::kNone;
  TimePoint next_probe_time_;
};

}  // namespace dcfs
