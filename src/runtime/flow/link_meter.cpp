#include "runtime/flow/link_meter.h"

#include <algorithm>
#include <cmath>

#include "runtime/async/class_arbiter.h"
#include "runtime/flow/link_rate.h"

namespace dcfs {
namespace {

constexpr Duration kThroughputSampleInterval = 100ms;
constexpr Duration kThroughputHalfLife = 4s;

}  // namespace

ResourceLoad LinkMeter::measure_load(TrafficClass traffic_class, TimePoint now) {
  const double link_rate = rate_.get_bytes_per_second();
  // These classes wait for no pacer, but only for the bytes that were released before them.
  if (traffic_class <= TrafficClass::kClientRead) return {link_rate, rate_.get_backlog(now)};

  if (now >= sample_time_.load() + kThroughputSampleInterval) sample_throughputs(now);
  const auto class_index = static_cast<size_t>(traffic_class);
  double bandwidth = link_rate;
  for (size_t index = 0; index < class_index; ++index) bandwidth -= classes_[index].bytes_per_second;
  bandwidth = std::max(bandwidth, ClassArbiter::get_guaranteed_share(class_index) * link_rate);
  return {bandwidth,
          std::chrono::ceil<Duration>(static_cast<double>(classes_[class_index].backlog_bytes) / bandwidth * 1s)};
}

void LinkMeter::sample_throughputs(TimePoint now) {
  const std::lock_guard lock(sample_mutex_);
  const Duration elapsed = now - sample_time_.load();
  if (elapsed < kThroughputSampleInterval) return;
  sample_time_ = now;
  const double old_weight = std::exp2(-to_seconds(elapsed) / to_seconds(kThroughputHalfLife));
  for (ClassCounters& counters : classes_) {
    const uint64_t byte_count = counters.payload_bytes - counters.sampled_payload_bytes;
    counters.sampled_payload_bytes += byte_count;
    counters.bytes_per_second =
        std::lerp(static_cast<double>(byte_count) / to_seconds(elapsed), counters.bytes_per_second.load(), old_weight);
  }
}

}  // namespace dcfs
