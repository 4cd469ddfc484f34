#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "manager/topology.h"

namespace dcfs::manager {

// Tracks the space on drives, and the credit that clients hold for data that they have not stored yet. Credit is not
// replicated: clients declare it with each call, and drives accept a margin beyond what is granted.
class SpaceAllocator {
 public:
  SpaceAllocator(const ManagerState& state, const Topology& topology) : state_(state), topology_(topology) {}

  void observe_drive(DriveId drive, uint64_t used_bytes);
  // Returns nothing until the drive has reported to this leader.
  std::optional<uint64_t> get_used_bytes(DriveId drive) const;
  // Returns the used fraction of the drives that are up.
  double get_mean_fill();
  // Returns the raw bytes that a rebuild may still write to `drive`, which includes its reserve.
  uint64_t get_rebuild_room(DriveId drive) const;

  // These return kUnavailable while too few drives have reported.
  Result<proto::AcquireSpaceCredit::Response> acquire_credit(const proto::AcquireSpaceCredit::Request& request);
  Result<proto::GetCapacity::Response> get_capacity();

 private:
  struct Credit {
    uint64_t bytes = 0;
    TimePoint expiry;
  };

  // Updates `free_bytes_` and drops what has expired, at a bounded rate.
  Status refresh();

  const ManagerState& state_;
  const Topology& topology_;
  std::vector<std::optional<uint64_t>> used_bytes_;  // By drive id.
  std::map<uint64_t, Credit> credits_;               // By client id.
  std::deque<Credit> recent_stores_;                 // Until heartbeats are sure to include them.
  uint64_t credit_bytes_ = 0;
  uint64_t recently_stored_bytes_ = 0;
  double mean_fill_ = 0;
  uint64_t free_bytes_ = 0;  // Raw, below the fill limit.
  TimePoint next_refresh_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
