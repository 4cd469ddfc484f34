#pragma once

#include <array>
#include <functional>
#include <memory>

#include "common/status.h"
#include "runtime/async/class_arbiter.h"
#include "runtime/async/task_scope.h"
#include "runtime/async/traffic_class.h"
#include "runtime/flow/bandwidth_estimator.h"
#include "runtime/flow/cap_pacer.h"
#include "runtime/flow/fair_queue.h"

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
// ClassArbiter chooses the class, and the flows of a class get equal shares. The device holds about two slices at a
// time: one in service, and one that covers the completion latency. While clients read, the other classes also keep the
// device below any cap that CapPacer has found. kControl requests start at once. Must outlive its requests.
class IoScheduler {
 public:
  // Transfers the bytes [offset, offset + length) of a request. `offset` is a multiple of kBlockSize. A slice occupies
  // the device until it returns, so it must wait for nothing but the device.
  using SliceFunction = std::function<Task<Status>(uint64_t offset, uint64_t length)>;

  // Within a class, writes go first: a rebuilt piece has cost several reads, and holds its worker's window.
  enum class Direction : uint8_t { kWrite, kRead };

  IoScheduler() = default;
  IoScheduler(const IoScheduler&) = delete;
  IoScheduler& operator=(const IoScheduler&) = delete;

  // Splits a request of `length` bytes into slices and calls `transfer_slice` for each when its turn comes. Slices may
  // run concurrently. Returns the first error, after all started slices have ended. Cancellation drops the slices
  // that have not started. The others keep their capacity until they end, so `transfer_slice` must own what it uses.
  Task<Status> run(TrafficClass traffic_class, uint64_t length, SliceFunction transfer_slice, FlowId flow_id = 0,
                   Direction direction = Direction::kRead);
  // Estimates how long a new request of `traffic_class` would wait, from the queued bytes and the measured bandwidth.
  Duration estimate_queue_delay(TrafficClass traffic_class) const;
  // Bytes per second of busy time, or the paced rate of reads if that is lower.
  double get_measured_bandwidth() const;
  // The total time with at least one slice on the device.
  Duration get_busy_time() const { return busy_time_; }
  // Unlike the measured bandwidth, it does not fall when the operations are small.
  double get_peak_read_bandwidth() const {
    return directions_[static_cast<size_t>(Direction::kRead)].pacer.get_peak_rate();
  }

 private:
  struct Request;

  // The requests of one direction. Reads and writes may have separate caps.
  struct DirectionState {
    std::array<FairQueue, kTrafficClassCount> queues;
    CapPacer pacer;
    size_t running_background_count = 0;

    ClassArbiter::ClassSet get_waiting_classes() const;
  };

  // A probe lets the device drain and then runs one slice alone, to measure the completion latency.
  enum class ProbeState { kNone, kDraining, kRunning };

  ClassArbiter::ClassSet get_waiting_classes() const;
  // Returns the waiting classes that the pacer does not hold back.
  ClassArbiter::ClassSet get_startable_classes(const DirectionState& direction, TimePoint now) const;
  bool has_capacity(size_t class_index) const;
  uint64_t get_slice_length(const Request& request) const;
  void dispatch_slices();
  void schedule_dispatch(TimePoint time);
  void start_slice(Request& request, uint64_t length);
  Task<> run_slice(std::shared_ptr<Request> request, uint64_t offset, uint64_t length, bool is_probe);

  std::array<DirectionState, 2> directions_;  // By Direction.
  ClassArbiter arbiter_;
  BandwidthEstimator estimator_;
  uint64_t in_flight_bytes_ = 0;
  size_t in_flight_count_ = 0;
  Duration busy_time_{};  // Up to the last completion.
  TimePoint busy_start_time_;
  ProbeState probe_state_ = ProbeState::kNone;
  TimePoint next_probe_time_;
  TimePoint pacing_end_time_;
  TimePoint next_dispatch_time_ = TimePoint::max();
  TaskScope tasks_;
};

}  // namespace dcfs
