#include <algorithm>
#include <cerrno>

#include "bench/history/file_demand.h"
#include "bench/history/file_history.h"
#include "bench/history/history_checker.h"
#include "common/timeouts.h"

namespace dcfs::history {
namespace {

// How long after an outage a client may still be finding out what it lost.
constexpr Duration kRecoveryTime = 5s;
// The shortest wait after which a call may give up, even on a fast clock: that of a read from silent drives.
constexpr Duration kMinTimeout = 17s;
// From a client's fault. A new leader repeats the wait for a client that has been silent for under 1 s.
constexpr Duration kMaxLeaseLifetime = timeouts::kSessionTerm + 1s;

// Whether `operation` may be the kernel's repetition of a request that has timed out. Such an operation gets only
// timeouts::kFailoverTime more. The earlier failure is checked by itself.
bool follows_timeout(const History& history, const Operation& operation) {
  return std::ranges::any_of(history.operations, [&](const Operation& other) {
    return other.client == operation.client && !other.has_known_outcome() && other.has_returned() &&
           operation.start_time <= other.end_time + timeouts::add_clock_drift(timeouts::kMinSilenceTimeout) &&
           timeouts::add_clock_drift(operation.end_time - other.end_time) >= timeouts::kFailoverTime;
  });
}

bool is_affected(const Outage& outage, const Operation& operation, TimePoint start_time) {
  return outage.client.value_or(operation.client) == operation.client && outage.start_time <= operation.end_time &&
         start_time - kRecoveryTime <= outage.end_time;
}

// `start_time` is that of the operation, or of the open of its handle.
bool may_cause_failure(const Outage& outage, const Operation& operation, TimePoint start_time) {
  if (outage.may_refuse_writes && operation.error == ENOSPC && operation.write_id != 0) {
    return is_affected(outage, operation, operation.start_time);
  }
  const bool may_hang = outage.end_time == TimePoint::max();
  return outage.may_fail_operations && (operation.has_returned() || may_hang) &&
         is_affected(outage, operation, start_time);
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

// Whether `operation` is the first fsync of its file after a sync through another handle has timed out. The writes were
// then lost after that call, and no call has reported it. The earlier failure is checked by itself.
bool may_report_earlier_loss(const History& history, const Operation& operation) {
  if (operation.type != OperationType::kSync || operation.is_implicit_sync || operation.error != EIO) return false;
  const Operation* previous = nullptr;
  for (const Operation& other : history.operations) {
    if (other.type != OperationType::kSync || other.client != operation.client || other.inode != operation.inode ||
        other.end_time >= operation.end_time || (other.is_implicit_sync && other.has_succeeded())) {
      continue;
    }
    if (previous == nullptr || other.end_time > previous->end_time) previous = &other;
  }
  return previous != nullptr && previous->error == EIO && previous->handle != operation.handle &&
         previous->end_time - previous->start_time >= kMinTimeout;
}

// Whether `operation` is the first fsync of a handle that was opened at `open_time`, after its client may have been
// fenced with an unsynced write of that file, and before any fsync or close has reported that.
bool may_report_unsynced_write(const History& history, const Operation& operation, TimePoint open_time) {
  if (operation.type != OperationType::kSync || operation.is_implicit_sync || operation.error != EIO) return false;
  std::vector<const Operation*> earlier;
  for (const Operation& other : history.operations) {
    if (other.client == operation.client && other.inode == operation.inode && other.end_time < operation.end_time)
      earlier.push_back(&other);
  }
  const FileDemand demand(history, operation.inode);
  return std::ranges::any_of(earlier, [&](const Operation* write) {
    if (write->write_id == 0 || !write->has_succeeded()) return false;
    const auto prevents_report = [&](const Operation* other) {
      if (other->start_time < write->end_time) return false;
      if (other->type == OperationType::kTruncate) return other->has_succeeded() && other->size == 0;
      if (other->type != OperationType::kSync) return false;
      if (other->handle == operation.handle) return !other->is_implicit_sync;
      return other->end_time < open_time && (!other->is_implicit_sync || other->handle == write->handle);
    };
    const auto may_lose_write = [&](const Outage& outage) {
      return outage.client == operation.client && outage.may_fail_operations && outage.start_time <= open_time &&
             write->end_time <= std::min(outage.end_time, open_time) &&
             demand.is_needed_by_others(operation.client, std::max(outage.start_time, write->end_time),
                                        std::min(outage.end_time, open_time));
    };
    return std::ranges::any_of(history.outages, may_lose_write) && std::ranges::none_of(earlier, prevents_report);
  });
}

// Returns how long `operation` may wait for the leases of other clients that fail one after the other: one session term
// for each, but only while the leases of one of them can still be in force.
Duration get_max_lease_wait(const History& history, const Operation& operation) {
  std::multimap<TimePoint, TimePoint> intervals;
  for (const Outage& outage : history.outages) {
    if (!outage.client || outage.client == operation.client || outage.recall_delay > 0s) continue;
    const TimePoint begin = std::max(outage.start_time, operation.start_time);
    const TimePoint end = std::min({outage.start_time + kMaxLeaseLifetime, outage.end_time, operation.end_time});
    if (begin < end) intervals.emplace(begin, end);
  }
  Duration covered_time{};
  TimePoint covered_end = operation.start_time;
  for (const auto& [begin, end] : intervals) {
    covered_time += std::max(end, covered_end) - std::max(begin, covered_end);
    covered_end = std::max(end, covered_end);
  }
  return std::min<Duration>(covered_time, timeouts::kSessionTerm * std::ssize(intervals));
}

Duration get_latency_limit(const History& history, const Operation& operation, const LatencyLimits& limits) {
  if (operation.is_file_complete) return limits.healthy_time + limits.read;
  const auto client_fault_count = std::ranges::count_if(history.outages, [&](const Outage& outage) {
    return outage.client && outage.start_time <= operation.end_time &&
           outage.start_time >= operation.start_time - limits.client_fault_delay;
  });
  Duration recall_delay{};
  for (const Outage& outage : history.outages) {
    if (outage.start_time <= operation.end_time && outage.end_time >= operation.start_time)
      recall_delay += outage.recall_delay;
  }
  return limits.healthy_time + recall_delay +
         std::max(limits.other + limits.client_fault_delay * client_fault_count,
                  get_max_lease_wait(history, operation));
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
  std::map<InodeId, FileDemand> demands;
  for (const Operation& operation : history.operations) {
    if (!operation.has_known_outcome()) {
      const TimePoint start_time =
          operation.handle == 0 ? operation.start_time : open_times.at({operation.client, operation.handle});
      const bool is_failure_allowed = std::ranges::any_of(history.outages, [&](const Outage& outage) {
        if (!may_cause_failure(outage, operation, start_time)) return false;
        if (!outage.is_client_alive || operation.end_time - operation.start_time >= kMinTimeout) return true;
        if (follows_timeout(history, operation)) return true;
        if (operation.is_namespace_operation()) return false;
        const FileDemand& demand = demands.try_emplace(operation.inode, history, operation.inode).first->second;
        return demand.is_needed_by_others(operation.client, outage.start_time,
                                          std::min(outage.end_time, operation.end_time) + kRecoveryTime);
      });
      if (is_failure_allowed || may_report_earlier_loss(history, operation) ||
          may_report_unsynced_write(history, operation, start_time)) {
        continue;
      }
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
