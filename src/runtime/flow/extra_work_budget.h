#pragma once

#include <mutex>
#include <optional>

#include "common/units.h"

namespace dcfs {

// Work that a process does only because something is slow. Each kind leaves a reserve for the kinds before it.
enum class ExtraWork : uint8_t {
  kRetry,    // A small call: a repetition, or a query of a search.
  kProbe,    // A probe that only hastens the detection of a fault.
  kReroute,  // A reconstruction or a rewrite around a drive that is known to be slow.
  kHedge,    // A second way to get the result of one late request.
};

// One token bucket, in bytes, for all the extra work of a process, so that slowness cannot feed on its own load.
//
// It estimates the cluster's spare capacity: transfers that met no queue fill it, and those that waited in spite of the
// highest priority drain it. Time refills it slowly, and a drain spares the reserve for retries and probes, so a
// process always finds its peers again. Thread-safe. Call it on an executor.
class ExtraWorkBudget {
 public:
  // Returns whether work that transfers `bytes` may start, and charges it if so. After a refusal, keep waiting for the
  // original request, and ask again later.
  bool try_spend(ExtraWork work, uint64_t bytes = 0);
  void record_prompt_transfer(uint64_t bytes);
  void record_queued_transfer(uint64_t bytes);
  // A transfer waited for seconds at a healthy peer. Halves the balance and suspends the refill, both above the
  // reserve.
  void record_overload();

 private:
  void refill();

  std::mutex mutex_;
  uint64_t balance_ = 72 * kMiB;
  std::optional<TimePoint> refill_time_;
  TimePoint overload_end_time_ = TimePoint::min();
};

}  // namespace dcfs
