#include <algorithm>

#include "bench/history/file_history.h"
#include "bench/history/history_checker.h"

namespace dcfs::history {
namespace {

// How long after an outage a client may still be finding out what it lost.
constexpr Duration kRecoveryTime = 5s;

bool is_affected(const Outage& outage, const Operation& operation, TimePoint start_time) {
  return outage.client.value_or(operation.client) == operation.client && outage.start_time <= operation.end_time &&
         start_time - kRecoveryTime <= outage.end_time;
}

// A handle whose writes were lost fails from then on, and a file that was unlinked in a client's absence is gone.
// So a failure through a handle can be due to any outage since it was opened.
std::map<std::pair<ClientId, uint64_t>, TimePoint> find_open_times(const History& history) {
  std::map<std::pair<ClientId, uint64_t>, TimePoint> times;
  for (const Operation& operation : history.operations) {
    if (operation.handle == 0) continue;
    TimePoint& time = times.try_emplace({operation.client, operation.handle}, operation.start_time).first->second;
    time = std::min(time, operation.start_time);
  }
  return times;
}

Duration get_latency_limit(const History& history, const Operation& operation, const LatencyLimits& limits) {
  const Duration limit = operation.is_file_complete ? limits.read : limits.other;
  const bool is_near_outage = std::ranges::any_of(history.outages, [&](const Outage& outage) {
    // A client that has crashed holds up the others only until its leases have ended.
    const TimePoint end_time =
        outage.end_time == TimePoint::max() ? outage.start_time + kRecoveryTime : outage.end_time;
    return outage.start_time <= operation.end_time && end_time >= operation.start_time - limit;
  });
  if (!is_near_outage) return limits.healthy_time + limit;
  const auto fault_count = std::ranges::count_if(history.fault_times, [&](TimePoint time) {
    return time >= operation.start_time - limit && time <= operation.end_time;
  });
  const auto client_fault_count = std::ranges::count_if(history.outages, [&](const Outage& outage) {
    return outage.client && !operation.is_file_complete && outage.start_time <= operation.end_time &&
           outage.start_time >= operation.start_time - limits.client_fault_delay;
  });
  return limits.healthy_time + limit * std::max<int64_t>(fault_count, 1) +
         limits.client_fault_delay * client_fault_count;
}

// Returns the time from which the latency of `operation` counts: the end of the last outage that delayed it.
TimePoint find_latency_origin(const History& history, const Operation& operation) {
  TimePoint origin = operation.start_time;
  for (const Outage& outage : history.outages) {
    if (!is_affected(outage, operation, operation.start_time)) continue;
    origin = std::max(origin, std::min(outage.end_time, operation.end_time) + kRecoveryTime);
  }
  return origin;
}

}  // namespace

std::vector<Violation> check_availability(const History& history, const LatencyLimits& limits) {
  std::vector<Violation> violations;
  const auto open_times = find_open_times(history);
  for (const Operation& operation : history.operations) {
    if (!operation.has_known_outcome()) {
      const TimePoint start_time =
          operation.handle == 0 ? operation.start_time : open_times.at({operation.client, operation.handle});
      const bool is_excused = std::ranges::any_of(history.outages, [&](const Outage& outage) {
        const bool may_hang = outage.end_time == TimePoint::max();
        return outage.may_fail_operations && (operation.has_returned() || may_hang) &&
               is_affected(outage, operation, start_time);
      });
      if (is_excused) continue;
      const char* summary = operation.has_returned() ? "an operation failed" : "an operation never returned";
      violations.push_back(make_violation("P3", summary, {&operation}));
    } else if (operation.end_time - operation.start_time > limits.read) {
      const Duration latency = operation.end_time - find_latency_origin(history, operation);
      const Duration limit = get_latency_limit(history, operation, limits);
      if (latency <= limit) continue;
      violations.push_back(make_violation(
          "P3", fmt::format("a latency of {} exceeds {}", format_duration(latency), format_duration(limit)),
          {&operation}));
    }
  }
  return violations;
}

}  // namespace dcfs::history
