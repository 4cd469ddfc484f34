#include "simulation/simulated_link.h"

#include <algorithm>

namespace dcfs {
namespace {

// The rest of the queue takes the first packets of connections that were idle.
constexpr uint64_t kSteadyFillPercent = 75;
constexpr uint64_t kEthernetPacketSize = 1500;

}  // namespace

uint64_t SimulatedLink::get_max_packet_size() const {
  if (!is_limited() || flow_count_ == 0) return UINT64_MAX;
  return std::max(capacity_.queue_bytes * kSteadyFillPercent / 100 / flow_count_, kEthernetPacketSize);
}

bool SimulatedLink::is_window_open(uint64_t flow_bytes, uint64_t packet_size, TimePoint now) const {
  const uint64_t limit = capacity_.queue_bytes * kSteadyFillPercent / 100;
  return !is_limited() || std::max((flow_bytes + packet_size) * flow_count_, get_queued_bytes(now)) <= limit;
}

bool SimulatedLink::is_full(uint64_t packet_size, TimePoint now) const {
  return get_queued_bytes(now) + packet_size > std::max(capacity_.queue_bytes, packet_size);
}

TimePoint SimulatedLink::enqueue_packet(uint64_t packet_size, TimePoint now) {
  idle_time_ = std::max(idle_time_, now);
  if (is_limited()) idle_time_ += Duration(1s) * packet_size / capacity_.bandwidth;
  return idle_time_;
}

uint64_t SimulatedLink::get_queued_bytes(TimePoint now) const {
  return static_cast<uint64_t>(to_seconds(std::max(idle_time_, now) - now) * static_cast<double>(capacity_.bandwidth));
}

}  // namespace dcfs
