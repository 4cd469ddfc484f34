#pragma once

#include "storage/garbage_collector.h"
#include "storage/piece_repairer.h"

namespace dcfs::storage {

// Verifies every piece once per scrub_interval, at an even pace, and has each slot checked for garbage.
class Scrubber {
 public:
  Scrubber(ClusterClient& cluster, DriveSet& drives, PieceRepairer& repairer, GarbageCollector& garbage_collector);

 private:
  // A token bucket that gains the drive's piece count once per scrub_interval.
  struct Pace {
    double piece_credit = 0;
    TimePoint update_time;
  };

  Task<> scrub_drive(uint32_t index);
  Task<> scrub_slot(DriveSlot location, Pace& pace);
  // Waits until the next piece is due. Returns false if the drive is empty or has failed.
  Task<bool> wait_for_credit(DriveId id, Pace& pace);

  ClusterClient& cluster_;
  DriveSet& drives_;
  PieceRepairer& repairer_;
  GarbageCollector& garbage_collector_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
