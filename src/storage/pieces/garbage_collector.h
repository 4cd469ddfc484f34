#pragma once

#include <deque>
#include <map>
#include <set>

#include "storage/drives/drive_set.h"
#include "storage/drives/map_queries.h"

namespace dcfs::storage {

// Finds the garbage that DeleteStripes does not reach: stripes that were never committed, and stripes that were
// deleted while this server was away or while a task was rebuilding them. It asks the shards about each candidate
// until the stripe is either referenced or garbage.
class GarbageCollector {
 public:
  // `share` is its fraction of the server's limits on memory and on the rate of checks.
  GarbageCollector(ClusterClient& cluster, ServerId server_id, DriveSet& drives, double share);

  // Schedules a check of one piece, for when its stripe has had time to commit.
  void schedule_piece(DriveId drive, const PieceKey& key);
  // Schedules a check of all pieces of a slot, for when no task writes to it any more. Call it before a rebuild writes
  // the first piece: for a slot that was empty, only later deletions matter.
  void schedule_slot(const DriveSlot& location);
  // Returns a map epoch such that the pieces were checked after every absence that it shows.
  uint64_t get_checked_epoch() const { return checked_epoch_; }

 private:
  // A time at which the pieces were no garbage, if one is known. It spares the shard a lookup in its store for each.
  using LiveTime = std::optional<TimePoint>;

  struct Candidate {
    DriveId drive = 0;
    PieceKey key;
    LiveTime live_time;
  };

  Task<> collect_garbage();
  void schedule_slot_at(const DriveSlot& location, TimePoint due_time, LiveTime live_time);
  void schedule_all_slots_after_absence();
  std::vector<Candidate> take_due_candidates();
  Task<> check_candidates(std::vector<Candidate> candidates);

  ClusterClient& cluster_;
  const ServerId server_id_;
  DriveSet& drives_;
  const double share_;
  std::deque<std::pair<TimePoint, Candidate>> piece_queue_;  // In order of due time.
  std::set<std::pair<TimePoint, DriveSlot>> slot_queue_;
  std::map<DriveSlot, LiveTime> queued_slots_;
  uint64_t record_epoch_ = 0;
  uint64_t checked_epoch_ = 0;
  bool has_undecided_pieces_ = false;  // Since the last absence.
  TimePoint sweep_time_ = TimePoint::max();
  LiveTime last_present_time_;  // Until then, every missed deletion was covered by a sweep.
  TaskScope scope_;
};

}  // namespace dcfs::storage
