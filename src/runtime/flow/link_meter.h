#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "common/units.h"
#include "runtime/async/traffic_class.h"

namespace dcfs {

class LinkRate;

// What a new transfer of one traffic class would meet at a drive, or at one direction of a link.
struct ResourceLoad {
  double bandwidth = 0;  // Bytes per second. 0 if unknown.
  Duration queue_delay{};
};

struct LinkLoad {
  ResourceLoad inbound;
  ResourceLoad outbound;
};

// Counts the traffic and the backlog of one direction of a process's link. Thread-safe.
class LinkMeter {
 public:
  // Counts the bytes that a connection has queued, while it waits for its turn on this link. Bytes that wait for the
  // peer's link are not counted, so a backlog shows which of the two links is the bottleneck.
  class Backlog {
   public:
    Backlog(LinkMeter& meter, TrafficClass traffic_class, uint64_t byte_count)
        : total_bytes_(meter.get_counters(traffic_class).backlog_bytes), byte_count_(byte_count) {
      total_bytes_ += byte_count_;
    }
    Backlog(const Backlog&) = delete;
    Backlog& operator=(const Backlog&) = delete;
    ~Backlog() { total_bytes_ -= byte_count_; }

   private:
    std::atomic<uint64_t>& total_bytes_;
    const uint64_t byte_count_;
  };

  explicit LinkMeter(LinkRate& rate) : rate_(rate) {}

  void count_payload(TrafficClass traffic_class, uint64_t byte_count) {
    if (byte_count > 0) get_counters(traffic_class).payload_bytes += byte_count;
  }
  uint64_t get_payload_bytes(TrafficClass traffic_class) { return get_counters(traffic_class).payload_bytes; }
  // For a payload that arrived after its call had ended. Call count_payload() as well.
  void count_late_payload(TrafficClass traffic_class, uint64_t byte_count) {
    get_counters(traffic_class).late_payload_bytes += byte_count;
  }
  uint64_t get_late_payload_bytes(TrafficClass traffic_class) { return get_counters(traffic_class).late_payload_bytes; }

  ResourceLoad measure_load(TrafficClass traffic_class, TimePoint now);

 private:
  struct ClassCounters {
    std::atomic<uint64_t> payload_bytes = 0;
    std::atomic<uint64_t> late_payload_bytes = 0;
    std::atomic<uint64_t> backlog_bytes = 0;
    std::atomic<double> bytes_per_second = 0;  // A moving average of the growth of `payload_bytes`.
    uint64_t sampled_payload_bytes = 0;
  };

  ClassCounters& get_counters(TrafficClass traffic_class) { return classes_[static_cast<size_t>(traffic_class)]; }
  void sample_throughputs(TimePoint now);

  LinkRate& rate_;
  std::array<ClassCounters, kTrafficClassCount> classes_;
  std::mutex sample_mutex_;
  std::atomic<TimePoint> sample_time_ = TimePoint();
};

}  // namespace dcfs
