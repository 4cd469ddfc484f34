#pragma once

#include <map>

#include "storage/drives/drive_set.h"
#include "storage/drives/map_queries.h"

namespace dcfs::storage {

// Deletes the pieces of slots that the map no longer assigns to their drive, and the seals of past versions.
class SlotCleaner {
 public:
  SlotCleaner(ClusterClient& cluster, DriveSet& drives);

  // What the last scan of a drive found.
  struct Scan {
    uint64_t map_epoch = 0;
    uint64_t obsolete_bytes = 0;
  };
  Scan get_last_scan(DriveId id) const { return scans_.contains(id) ? scans_.at(id) : Scan(); }

 private:
  Task<> clean_slots();
  bool is_obsolete(const DriveSlot& location) const;
  void find_obsolete_slots(DriveId id);
  // Deletes the drive's slots that are due and still obsolete, in the groups that are unchanged since
  // `confirmed_epoch`.
  Task<> delete_due_slots(DriveId id, uint64_t confirmed_epoch);
  Task<> drop_outdated_seals(DriveId id);

  ClusterClient& cluster_;
  DriveSet& drives_;
  std::map<DriveId, std::map<SlotKey, TimePoint>> due_times_;
  std::map<DriveId, Scan> scans_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
