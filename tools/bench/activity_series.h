#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "admin/status/server_activity.h"
#include "bench/interval.h"
#include "proto/manager.pb.h"

namespace dcfs::bench {

// The counters of proto::ServerActivity, in bytes and seconds. The indexes below kWaitCauseCount are its wait causes.
enum ActivityCounter : uint8_t {
  kReceivedBytes = kWaitCauseCount,
  kSentBytes,
  kRebuildReceivedBytes,
  kRebuildSentBytes,
  kRebuildStoredBytes,
  kDriveBusySeconds,
  kCpuSeconds,
  kHostBusySeconds,
  kHostStealSeconds,
  kRestartCount,
  kActivityCounterCount,
};

using ActivityCounters = std::array<double, kActivityCounterCount>;

// One server's counters over time. They continue across its restarts.
class ActivitySeries {
 public:
  // `reply_time` is when the status arrived. Ignores a heartbeat that is already recorded.
  void record_status(const proto::GetClusterStatus::Server& server, double reply_time);

  // Returns the increases, with linear interpolation between heartbeats.
  ActivityCounters measure_interval(Interval interval) const;
  // Returns when the server last received or stored a byte of a rebuild in `interval`, or else its begin.
  double find_last_repair_time(Interval interval) const;

 private:
  struct Point {
    double time = 0;
    ActivityCounters totals{};
  };

  ActivityCounters interpolate_totals(double time) const;

  std::vector<Point> points_;
  ActivityCounters last_report_{};
  uint64_t last_uptime_ms_ = 0;
};

}  // namespace dcfs::bench
