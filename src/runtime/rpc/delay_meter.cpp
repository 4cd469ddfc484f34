#include "runtime/rpc/delay_meter.h"

#include <utility>

#include "runtime/flow/link_tuning.h"

namespace dcfs {

DelayMeter::DelayMeter() : recent_round_trip_times_(link_tuning::kRoundTripPeriod) {}

Duration DelayMeter::measure_queue_delay(const Frame& frame, TimePoint now) {
  last_receive_time_ = now;
  last_transit_time_ = now - frame.flow.send_time;
  const Duration transit_time = last_transit_time_ - frame.last_byte_wait;
  base_transit_time_ = std::min(base_transit_time_, transit_time);
  if (frame.flow.echo_time == TimePoint()) return transit_time - base_transit_time_;

  // A queue also lengthens the round trip. Any delay beyond that is a drift of the clocks.
  const Duration round_trip = std::max<Duration>(now - frame.flow.echo_time, 0s);
  const Duration queue_delay =
      std::min(transit_time - base_transit_time_, round_trip - recent_round_trip_times_.add_sample(round_trip, now));
  base_transit_time_ = transit_time - queue_delay;
  lowest_round_trip_time_ = std::clamp<Duration>(round_trip - frame.last_byte_wait, 0s,
                                                 lowest_round_trip_time_.value_or(link_tuning::kClockComparisonPeriod));
  // A queue must not raise the credit, which would lengthen the queue.
  const Duration sample = std::min(round_trip - queue_delay, link_tuning::kClockComparisonPeriod);
  round_trip_time_ += (sample - round_trip_time_) / (round_trip_time_ == 0s ? 1 : link_tuning::kSamplesPerRoundTrip);
  return queue_delay;
}

Duration DelayMeter::estimate_slow_start_delay(const Frame& frame) {
  const TimePoint send_time = frame.flow.send_time;
  if (send_time - link_tuning::kSlowStartIdleTime > std::exchange(last_payload_send_time_, send_time))
    congestion_window_ = link_tuning::kInitialCongestionWindowBytes;
  int round_trip_count = 0;
  for (auto size = static_cast<int64_t>(frame.get_size()); (size -= congestion_window_) > 0; congestion_window_ *= 2)
    ++round_trip_count;
  return round_trip_count * lowest_round_trip_time_.value_or(0s);
}

TimePoint DelayMeter::get_echo_time(TimePoint now) const {
  return now - link_tuning::kClockComparisonPeriod < last_receive_time_ ? now - last_transit_time_ : TimePoint();
}

}  // namespace dcfs
