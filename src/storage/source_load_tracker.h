#pragma once

#include <map>
#include <set>

#include "common/ids.h"
#include "runtime/executor.h"

namespace dcfs::storage {

// Estimates how long a background read would wait at each drive, from this server's own reads.
class SourceLoadTracker {
  struct Source;

 public:
  // Counts as load on its drive while it exists.
  class PendingRead {
   public:
    PendingRead(SourceLoadTracker& tracker, DriveId drive, uint64_t byte_count);
    PendingRead(const PendingRead&) = delete;
    PendingRead& operator=(const PendingRead&) = delete;
    ~PendingRead();

    // Takes the backlog from the drive's reply. Without a reply, the time that the read has waited stands in for it.
    void record_reply(Duration queue_delay, uint64_t bandwidth);

   private:
    SourceLoadTracker& tracker_;
    Source& source_;
    const uint64_t byte_count_;
    const std::multiset<TimePoint>::iterator start_time_;
    std::optional<Duration> queue_delay_;
  };

  double estimate_wait_seconds(DriveId drive) const;

 private:
  struct Source {
    uint64_t pending_bytes = 0;
    std::multiset<TimePoint> start_times;
    Duration queue_delay{};
    TimePoint queue_delay_time;
    uint64_t bandwidth = 0;  // 0 until the drive has reported it.
  };

  uint64_t last_bandwidth_ = 32 * kMiB;  // Reported by any drive. It stands in for those that have not replied yet.
  std::map<DriveId, Source> sources_;
};

}  // namespace dcfs::storage
