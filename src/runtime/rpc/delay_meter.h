#pragma once

#include <optional>

#include "runtime/flow/windowed_minimum.h"
#include "runtime/rpc/frame.h"

namespace dcfs {

// Measures the delays of the frames that one connection receives, from the times in their FlowControl. The clocks of
// the two sides need not be synchronized. It does no I/O.
class DelayMeter {
 public:
  DelayMeter();

  // Call it for every received frame. Returns its one-way delay above the lowest one of the connection.
  Duration measure_queue_delay(const Frame& frame, TimePoint now);
  // Call it for every received frame with a payload. Returns how long TCP's slow start may have delayed its last byte
  // on a path without a queue.
  Duration estimate_slow_start_delay(const Frame& frame);

  // For a frame that is sent at `now`.
  TimePoint get_echo_time(TimePoint now) const;
  // The mean, including both threads' delays, but no wait for a pacer or the inbound link.
  Duration get_round_trip_time() const { return round_trip_time_; }
  // Without this thread's delay. Empty before the first round trip.
  std::optional<Duration> get_lowest_round_trip_time() const { return lowest_round_trip_time_; }

 private:
  // Transit times include the offset between the two clocks.
  Duration base_transit_time_ = Duration::max();  // Without a queue.
  Duration last_transit_time_{};
  TimePoint last_receive_time_ = TimePoint::min();

  WindowedMinimum recent_round_trip_times_;
  Duration round_trip_time_{};
  std::optional<Duration> lowest_round_trip_time_;

  TimePoint last_payload_send_time_ = TimePoint::min();  // By the peer's clock.
  int64_t congestion_window_ = 0;                        // A lower bound on the peer's, unless it has lost packets.
};

}  // namespace dcfs
