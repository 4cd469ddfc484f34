#include "bench/activity_series.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "admin/status/status_report.h"
#include "common/units.h"

namespace dcfs::bench {
namespace {

ActivityCounters read_counters(const proto::GetClusterStatus::Server& server) {
  const proto::ServerActivity& activity = server.activity();
  ActivityCounters counters{};
  for (int cause = 0; cause < kWaitCauseCount; ++cause) counters[cause] = get_wait_seconds(activity, cause);
  counters[kReceivedBytes] = activity.received_bytes();
  counters[kSentBytes] = activity.sent_bytes();
  counters[kRebuildReceivedBytes] = activity.rebuild_received_bytes();
  counters[kRebuildSentBytes] = activity.rebuild_sent_bytes();
  for (const auto& drive : server.drives()) counters[kRebuildStoredBytes] += get_rebuild_written_bytes(drive);
  counters[kDriveBusySeconds] = to_seconds(activity.drive_busy_ms() * 1ms);
  counters[kCpuSeconds] = to_seconds(activity.cpu_ms() * 1ms);
  counters[kHostBusySeconds] = to_seconds(activity.host_busy_ms() * 1ms);
  counters[kHostStealSeconds] = to_seconds(activity.host_steal_ms() * 1ms);
  return counters;
}

}  // namespace

void ActivitySeries::record_status(const proto::GetClusterStatus::Server& server, double reply_time) {
  const uint64_t uptime_ms = server.activity().uptime_ms();
  if (!server.has_activity() || (!points_.empty() && uptime_ms == last_uptime_ms_)) return;
  Point point{.time = reply_time - to_seconds(server.heartbeat_age_ms() * 1ms)};
  const ActivityCounters report = read_counters(server);
  if (!points_.empty()) {
    const Point& previous = points_.back();
    point.totals = previous.totals;
    if (uptime_ms < last_uptime_ms_) {
      last_report_ = {};
      ++point.totals[kRestartCount];
    } else {
      // Heartbeats and replies can only be late, so the server's own clock gives the better time.
      point.time = std::min(point.time, previous.time + to_seconds((uptime_ms - last_uptime_ms_) * 1ms));
    }
    if (point.time <= previous.time) point.time = std::nextafter(previous.time, INFINITY);
    // The counters of a failed drive disappear.
    for (size_t index = 0; index < report.size(); ++index)
      point.totals[index] += std::max(0.0, report[index] - last_report_[index]);
  }
  points_.push_back(point);
  last_report_ = report;
  last_uptime_ms_ = uptime_ms;
}

ActivityCounters ActivitySeries::measure_interval(Interval interval) const {
  ActivityCounters increases = interpolate_totals(interval.end);
  std::ranges::transform(increases, interpolate_totals(interval.begin), increases.begin(), std::minus());
  return increases;
}

double ActivitySeries::find_last_repair_time(Interval interval) const {
  const auto get_repair_bytes = [](const Point& point) {
    return point.totals[kRebuildReceivedBytes] + point.totals[kRebuildStoredBytes];
  };
  double time = interval.begin;
  for (size_t index = 1; index < points_.size() && points_[index - 1].time < interval.end; ++index) {
    if (get_repair_bytes(points_[index]) > get_repair_bytes(points_[index - 1]))
      time = std::midpoint(points_[index - 1].time, points_[index].time);
  }
  return std::clamp(time, interval.begin, interval.end);
}

ActivityCounters ActivitySeries::interpolate_totals(double time) const {
  const auto next = std::ranges::lower_bound(points_, time, {}, &Point::time);
  if (next == points_.begin()) return {};
  const auto previous = std::prev(next);
  if (next == points_.end()) return previous->totals;
  const double fraction = (time - previous->time) / (next->time - previous->time);
  ActivityCounters totals{};
  std::ranges::transform(previous->totals, next->totals, totals.begin(),
                         [&](double first, double second) { return std::lerp(first, second, fraction); });
  return totals;
}

}  // namespace dcfs::bench
