#pragma once

#include "storage/pieces/garbage_collector.h"
#include "storage/rebuild/piece_repairer.h"

namespace dcfs::storage {

// Verifies every piece once per scrub_interval, at an even pace, and has each slot checked for garbage. A drive on
// which a corrupt piece was found is verified at once, as fast as maintenance traffic may go. The drive stores the
// position, so a restart neither repeats nor skips pieces. The journals are verified more often.
class Scrubber {
 public:
  Scrubber(ClusterClient& cluster, DriveSet& drives, PieceRepairer& repairer, GarbageCollector& garbage_collector);

 private:
  // A token bucket that gains the drive's piece count once per scrub_interval.
  struct Pace {
    DriveId drive = 0;
    PieceKey last_key;
    double piece_credit = 0;
    TimePoint update_time;
    TimePoint store_time;  // Of the progress on the drive.
  };

  Task<> scrub_drive(uint32_t index);
  Task<> scrub_journal(uint32_t index);
  // Verifies all pieces without pauses, and completes the requested scrub unless another pass is needed.
  Task<> run_requested_scrub(DriveId id);
  // Both verify the pieces after `pace->last_key`, and return false if they stop early. A null `pace` means all
  // pieces, without pauses.
  Task<bool> scrub_slots(DriveId id, Pace* pace);
  Task<bool> scrub_slot(DriveSlot location, Pace* pace);
  // Waits until the next piece is due. Returns false if the drive is empty, has failed or has a requested scrub.
  Task<bool> wait_for_credit(DriveId id, Pace& pace);
  // Continues from the progress that `store` has. The time since then counts as credit.
  Pace load_pace(DriveId id, PieceStore& store) const;
  void store_pace(Pace& pace, PieceStore& store) const;
  Duration get_interval() const;
  bool is_scrub_requested(DriveId id) const;

  ClusterClient& cluster_;
  DriveSet& drives_;
  PieceRepairer& repairer_;
  GarbageCollector& garbage_collector_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
