#pragma once

#include "storage/garbage_collector.h"
#include "storage/piece_repairer.h"

namespace dcfs::storage {

// Verifies every piece once per scrub_interval, at an even pace, and has each slot checked for garbage. A drive on
// which a corrupt piece was found is verified at once, as fast as maintenance traffic may go.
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
  // Verifies all pieces without pauses, and completes the requested scrub unless another pass is needed.
  Task<> run_requested_scrub(DriveId id);
  // Both return false if they did not verify every piece. A null `pace` means no pauses.
  Task<bool> scrub_slots(DriveId id, uint64_t start_position, Pace* pace);
  Task<bool> scrub_slot(DriveSlot location, Pace* pace);
  // Waits until the next piece is due. Returns false if the drive is empty, has failed or has a requested scrub.
  Task<bool> wait_for_credit(DriveId id, Pace& pace);
  bool is_scrub_requested(DriveId id) const;

  ClusterClient& cluster_;
  DriveSet& drives_;
  PieceRepairer& repairer_;
  GarbageCollector& garbage_collector_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
