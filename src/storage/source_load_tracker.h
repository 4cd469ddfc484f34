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
    void set_queue_delay(Duration queue_delay) { queue_delay_ = queue_delay; }

   private:
    Source& source_;
    const uint64_t byte_count_;
    const std::multiset<TimePoint>::iterator start_time_;
    std::optional<Duration> queue_delay_;
  };

  // `drive_bandwidth` is the nominal bandwidth of a drive, in bytes per second.
  explicit SourceLoadTracker(uint64_t drive_bandwidth) : drive_bandwidth_(drive_bandwidth) {}

  double estimate_wait_seconds(DriveId drive) const;

 private:
  struct Source {
    uint64_t pending_bytes = 0;
    std::multiset<TimePoint> start_times;
    Duration queue_delay{};
    TimePoint queue_delay_time;
  };

  const uint64_t drive_bandwidth_;
  std::map<DriveId, Source> sources_;
};

}  // namespace dcfs::storage
