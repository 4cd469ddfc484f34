#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <unordered_map>

#include "cluster/health/drive_prober.h"

namespace dcfs::storage {

// What a server's own background reads, on all its threads, have shown about each drive. Thread-safe.
class SourceLoadTable {
  friend class SourceLoadTracker;

  struct Source {
    std::mutex mutex;
    uint64_t pending_bytes = 0;
    std::multiset<TimePoint> start_times;
    Duration queue_delay{};
    TimePoint queue_delay_time;
    uint64_t bandwidth = 0;  // 0 until the drive has reported it.
  };

  // Reported by any drive. It stands in for those that have not replied yet.
  std::atomic<uint64_t> last_bandwidth_ = 32 * kMiB;
  std::mutex mutex_;  // For insertions. No source is ever removed.
  std::map<DriveId, Source> sources_;
};

// Estimates, for one thread, how long a background read would wait at each drive.
class SourceLoadTracker {
  using Source = SourceLoadTable::Source;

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
    std::multiset<TimePoint>::iterator start_time_;
    std::optional<Duration> queue_delay_;
  };

  SourceLoadTracker(ClusterClient& cluster, SourceLoadTable& table)
      : prober_(cluster, TrafficClass::kControl), table_(table) {}

  DriveProber& get_prober() { return prober_; }
  double estimate_wait_seconds(DriveId drive) const;
  // Of recent reads from all drives. On slow links it is seconds, although no drive has a queue.
  Duration get_mean_read_time() const { return mean_read_time_; }
  size_t count_drives_pending_since(TimePoint time) const;

 private:
  Source& get_source(DriveId drive) const;

  DriveProber prober_;
  Duration mean_read_time_{};
  SourceLoadTable& table_;
  mutable std::unordered_map<DriveId, Source*> known_sources_;  // Spares the table's lock.
};

}  // namespace dcfs::storage
