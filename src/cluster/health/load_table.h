#pragma once

#include <mutex>
#include <set>
#include <unordered_map>

#include "cluster/health/load_report.h"
#include "cluster/map/cluster_map.h"

namespace dcfs {

// The load of the drives, and of their servers' links, as one process knows it from the replies to one kind of
// transfer and from its own pending transfers. Thread-safe. Each `map` is that of the calling thread.
class LoadTable {
  struct Resource {
    ResourceLoad get_load(TimePoint now) const;

    ResourceLoad load;
    TimePoint report_time;
    uint64_t pending_bytes = 0;
  };
  struct Drive : Resource {
    std::multiset<TimePoint> start_times;
  };

 public:
  // Reads load a server's outbound link, and writes its inbound link.
  enum class Direction : uint8_t { kRead, kWrite };

  // Counts as load on its drive and its server's link while it exists.
  class PendingTransfer {
   public:
    PendingTransfer(LoadTable& table, const ClusterMap& map, DriveId drive, uint64_t byte_count);
    PendingTransfer(const PendingTransfer&) = delete;
    PendingTransfer& operator=(const PendingTransfer&) = delete;
    ~PendingTransfer();

    // Without a report, the time that the transfer has waited stands in for the drive's delay.
    void record_report(const LoadReport& report) { report_ = report; }

   private:
    LoadTable& table_;
    const uint64_t byte_count_;
    Drive* drive_;
    Resource* link_;
    std::multiset<TimePoint>::iterator start_time_;
    std::optional<LoadReport> report_;
  };

  explicit LoadTable(Direction direction) : direction_(direction) {}

  // The delays fade with the age of their reports. The bandwidth of a resource that has not reported is the last one
  // that any other has reported.
  TransferPath get_path(const ClusterMap& map, DriveId drive);
  // Estimates how long a new transfer of `byte_count` would take, behind the reported queue and the pending transfers.
  Duration estimate_latency(const ClusterMap& map, DriveId drive, uint64_t byte_count = 0);

 private:
  // Both require the lock.
  Resource& get_link(const ClusterMap& map, DriveId drive);
  TransferPath get_path(const Drive& drive, const Resource& link, TimePoint now) const;

  const Direction direction_;
  std::mutex mutex_;
  // No entry is ever removed.
  std::unordered_map<DriveId, Drive> drives_;
  std::unordered_map<ServerId, Resource> links_;
  double last_drive_bandwidth_ = 32 * kMiB;
  double last_link_bandwidth_ = 0;
};

}  // namespace dcfs
