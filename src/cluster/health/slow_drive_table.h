#pragma once

#include <map>
#include <set>

#include "cluster/map/cluster_map.h"

namespace dcfs {

// Tells the few drives that are much slower than the others from an overloaded cluster, in which every drive is late.
//
// It ranks failure domains by the delay that they were seen to cause, discounted by the age of that evidence. A drive
// is slow only if its domain's delay is a multiple of the delay at a fixed rank. So few drives are slow at any time,
// none under even overload, and old evidence never outranks new evidence of the same size.
class SlowDriveTable {
 public:
  // Which drives the evidence against one drive applies to.
  enum class Scope : uint8_t {
    kDrive,
    kDomainIfRepeated,  // Its failure domain, once there is evidence against two drives in it.
    kDomain,
  };

  explicit SlowDriveTable(const ClusterMap& map) : map_(map) {}

  // Records that a request to `drive` has taken, or would take, `delay`. The evidence expires after a period that
  // doubles each time that it is found again soon after.
  void record_delay(DriveId drive, Duration delay);
  // Returns the discounted delay of a slow drive whose recorded delay was at least `min_delay`, and otherwise 0.
  Duration estimate_delay(DriveId drive, Scope scope = Scope::kDrive, Duration min_delay = 0s) const;

 private:
  struct Evidence {
    double get_discounted_seconds(TimePoint now) const;

    std::set<DriveId> drives;
    Duration delay{};
    TimePoint time;
    TimePoint expiry_time;
    Duration period{};
  };

  void rank_domains();

  const ClusterMap& map_;
  std::map<uint64_t, Evidence> domains_;
  TimePoint last_expiry_time_ = TimePoint::min();
  // Discounting preserves ratios, so a ranking stays valid as time passes. The references are as of `ranking_time_`.
  TimePoint ranking_time_;
  double domain_reference_seconds_ = 0;
  double drive_reference_seconds_ = 0;
};

}  // namespace dcfs
