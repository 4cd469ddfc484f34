#pragma once

#include <set>

#include "proto/storage.pb.h"
#include "storage/drives/drive_set.h"
#include "storage/rebuild/source_load_tracker.h"

namespace dcfs::storage {

// Verifies local pieces, and replaces the corrupt or missing ones by decoding from the other members. Stripes are
// immutable, so this needs no seal. Each piece gets one attempt: if that fails, it stays in the slot's
// damaged_piece_count and the manager runs a task.
class PieceRepairer {
 public:
  enum class Origin { kReader, kScrub };

  // `share` is its fraction of the server's concurrent repairs.
  PieceRepairer(ClusterClient& cluster, DriveSet& drives, SourceLoadTracker& loads, double share);

  // Reads the whole piece, and queues a repair if it is bad. A corrupt one also requests a scrub of its drive.
  // One with another layout than `expected_layout` is missing, as it is for a read.
  Task<Result<proto::VerifyPieces::Outcome>> verify_piece(DriveId id, PieceKey key, StripeLayout expected_layout,
                                                          TrafficClass traffic_class, Origin origin = Origin::kReader);
  // Treats a stored piece as corrupt because of `error`, and queues its repair.
  void record_damage(DriveId id, LocalDrive& drive, const PieceKey& key, const Status& error, Origin origin);
  // Returns the blocks of a stored piece that can be read and match their checksums.
  Task<Result<BlockSet>> read_intact_blocks(DriveId id, PieceKey key, TrafficClass traffic_class);
  // Returns once the repairs that are queued now have started.
  Task<> wait_for_queued_repairs() { co_await repair_permits_.acquire(); }

 private:
  void queue_repair(DriveId id, const PieceKey& key, const StripeLayout& layout);
  Task<> run_repair(DriveId id, PieceKey key, StripeLayout layout);
  Task<Status> repair_piece(DriveId id, PieceKey key, StripeLayout layout);
  Task<Status> rebuild_piece(DriveId id, PieceKey key, StripeLayout layout);
  // True if the drive is the slot's member and the piece is marked as damaged, or has another layout than `layout`.
  // In that case `layout` may be the wrong one, but then the other members have no sources for a repair.
  bool needs_repair(DriveId id, const PieceKey& key, const StripeLayout& layout) const;

  ClusterClient& cluster_;
  DriveSet& drives_;
  SourceLoadTracker& loads_;
  std::set<std::pair<DriveId, PieceKey>> queued_pieces_;
  Semaphore repair_permits_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
