#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/units.h"

namespace dcfs {

// Paces the background transfers of one direction of a device that a token bucket limits, such as a cgroup's or a cloud
// volume's cap. Such a device completes everything at once until the bucket is empty, and then stalls for everyone, so
// a shallow queue does not protect client reads. Only a rate below the cap does.
//
// The bucket is empty at every stall, so the throughput from one stall to the next is always the same: the cap. The
// pacer holds the total rate just below it, and later raises the rate until the stalls return, to notice a cap that was
// lifted.
class CapPacer {
 public:
  // Call it for every transfer, paced or not. Only `is_background` ones bring the next probe closer.
  void record_start(uint64_t bytes, bool is_background, TimePoint now);
  // `has_backlog` tells whether other background transfers are waiting or running.
  void record_completion(uint64_t bytes, TimePoint start_time, bool has_backlog, TimePoint now);
  // Records how late a timer was. Call it every few milliseconds during a backlog: to a thread that is not running,
  // every device seems to stall.
  void record_thread_delay(Duration delay);

  // When the next background transfer may start.
  TimePoint get_next_start_time() const { return cap_ ? next_start_time_ : TimePoint::min(); }
  // In bytes per second. Infinite without a cap.
  double get_rate() const;
  // The rate at which the device has recently done one transfer, or the paced rate if that is lower.
  double get_peak_rate() const { return std::min(burst_rate_, get_rate()); }
  // Background transfers must be short, so that the rate is even and the measurement exact. May be infinite.
  double get_max_transfer_bytes() const;

 private:
  // From the end of one stall to the end of the next.
  struct Cycle {
    TimePoint start_time;
    uint64_t bytes = 0;
    uint32_t transfer_count = 0;
    Duration idle_time{};
  };

  struct Cap {
    double rate = 0;
    // The backlogged time for which the rate has been rising. Negative while it is held.
    double probe_seconds = 0;
  };

  bool is_rate_held() const { return cap_ && cap_->probe_seconds <= 0; }
  void record_stall(Duration duration, TimePoint now);
  void record_measured_cap(double rate);

  size_t in_flight_count_ = 0;
  TimePoint progress_time_;  // The last completion, or the start of a transfer on the idle device.
  bool had_backlog_ = false;
  Duration thread_delay_{};  // A decaying maximum.
  double burst_rate_ = 0;    // A decaying maximum over single transfers.
  Cycle cycle_;
  uint64_t backlogged_bytes_ = 0;      // Since the last stall or idle period.
  uint64_t burst_bytes_ = UINT64_MAX;  // Those that preceded the last stall.
  std::vector<double> cycle_rates_;    // Of the latest cycles, which agree.
  std::optional<Cap> cap_;
  TimePoint next_start_time_;
  Duration catch_up_time_{};  // Of the last stall, until its bytes are made up for.
};

}  // namespace dcfs
