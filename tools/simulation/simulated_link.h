#pragma once

#include "common/units.h"

namespace dcfs {

// The limits of each direction of a host's link. The simulated processes are not told of them.
struct LinkCapacity {
  uint64_t bandwidth = 0;  // Bytes per second. 0 means unlimited.
  uint64_t queue_bytes = kMiB;
  uint64_t inbound_bandwidth = 0;  // Unless it is 0, it replaces `bandwidth` for that direction.
};

// One direction of a host's link: a bounded FIFO queue of packets, shared by all connections. It models TCP in its
// steady state, where the busy connections keep most of the queue filled, in equal shares.
class SimulatedLink {
 public:
  void set_capacity(LinkCapacity capacity) { capacity_ = capacity; }
  bool is_limited() const { return capacity_.bandwidth > 0; }
  void count_bytes(uint64_t byte_count) { total_bytes_ += byte_count; }
  uint64_t get_total_bytes() const { return total_bytes_; }

  // The packets that the link carries before `time` pass between it and its host only then.
  void set_hold_end_time(TimePoint time) { hold_end_time_ = time; }
  TimePoint get_hold_end_time() const { return hold_end_time_; }

  // A flow is a connection that has packets in the queue.
  void add_flow() { ++flow_count_; }
  void remove_flow() { --flow_count_; }
  // Whether a flow may send a packet of `packet_size` bytes while it has `flow_bytes` in the queue.
  bool is_window_open(uint64_t flow_bytes, uint64_t packet_size, TimePoint now) const;
  // Whether a packet of `packet_size` bytes would be dropped.
  bool is_full(uint64_t packet_size, TimePoint now) const;
  // One flow's share of the queue. With larger packets, a few flows would fill it and lock the others out for good.
  uint64_t get_max_packet_size() const;
  // Returns the time at which the packet leaves the queue.
  TimePoint enqueue_packet(uint64_t packet_size, TimePoint now);

 private:
  uint64_t get_queued_bytes(TimePoint now) const;

  LinkCapacity capacity_;
  uint64_t total_bytes_ = 0;
  uint64_t flow_count_ = 0;
  TimePoint idle_time_;  // When the queue becomes empty.
  TimePoint hold_end_time_;
};

}  // namespace dcfs
