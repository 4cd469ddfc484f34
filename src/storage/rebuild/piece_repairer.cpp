#include "storage/rebuild/piece_repairer.h"

#include "cluster/recovery/generation.h"
#include "codec/partial_stripe.h"
#include "common/log.h"
#include "storage/drives/map_queries.h"
#include "storage/pieces/stripe_resolver.h"
#include "storage/rebuild/readable_ranges.h"
#include "storage/rebuild/stripe_fetch.h"

namespace dcfs::storage {
namespace {

constexpr uint64_t kConcurrentRepairCount = 4;
constexpr size_t kMaxQueuedRepairCount = 16384;

Task<StripeState> resolve_stripe(ClusterClient& cluster, StripeId stripe) {
  co_return (co_await resolve_stripes(cluster, {stripe}, OpenRanges::kKeep)).front();
}

Task<Result<PieceRange>> read_range(PieceStore& store, PieceKey key, StripeLayout layout, BlockSpan span,
                                    TrafficClass traffic_class) {
  DCFS_CO_ASSIGN_OR_RETURN(StoredRange stored, co_await store.read_piece(key, span.offset, span.length, traffic_class));
  co_return PieceRange{layout.get_piece_index(key.stripe, key.slot.slot), span.offset, std::move(stored.data),
                       std::move(stored.checksums)};
}

Task<Status> read_and_verify(PieceStore& store, PieceKey key, StripeLayout layout, TrafficClass traffic_class) {
  DCFS_CO_ASSIGN_OR_RETURN(const PieceRange piece,
                           co_await read_range(store, key, layout, {0, layout.piece_size}, traffic_class));
  co_return verify_piece_range(key.stripe, layout, piece);
}

}  // namespace

PieceRepairer::PieceRepairer(ClusterClient& cluster, DriveSet& drives, SourceLoadTracker& loads, double share)
    : cluster_(cluster), drives_(drives), loads_(loads), repair_permits_(scale_limit(kConcurrentRepairCount, share)) {}

Task<Result<proto::VerifyPieces::Outcome>> PieceRepairer::verify_piece(DriveId id, PieceKey key,
                                                                       StripeLayout expected_layout,
                                                                       TrafficClass traffic_class, Origin origin) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, drives_.find_readable_drive(id));
  PieceStore& store = drive->get_store();
  Status status;
  if (store.find_piece(key) == expected_layout) {
    status = co_await read_and_verify(store, key, expected_layout, traffic_class);
    if (status.is_ok()) co_return proto::VerifyPieces::INTACT;
  }
  // The failure of the whole drive is not repaired piece by piece.
  DCFS_CO_RETURN_IF_ERROR(store.get_failure());

  if (store.find_piece(key) != expected_layout || status.get_code() == ErrorCode::kNotFound) {
    queue_repair(id, key, expected_layout);
    co_return proto::VerifyPieces::MISSING;
  }
  record_damage(id, *drive, key, status, origin);
  co_return proto::VerifyPieces::CORRUPT;
}

void PieceRepairer::record_damage(DriveId id, LocalDrive& drive, const PieceKey& key, const Status& error,
                                  Origin origin) {
  const std::optional<StripeLayout> layout = drive.get_store().find_piece(key);
  if (!layout || !drive.get_store().get_failure().is_ok()) return;
  queue_repair(id, key, *layout);
  if (drive.get_usage().is_damaged(key)) return;
  DCFS_LOG_WARNING("{} has a corrupt piece of stripe {}: {}", describe_drive(cluster_.get_map(), id), key.stripe,
                   error.to_string());
  drive.get_usage().set_damaged(key, true);
  drive.get_store().mark_blocks_suspect(key);
  CorruptionState& corruption = drive.get_usage().get_corruption();
  ++corruption.corrupt_piece_count;
  corruption.scrub_state = proto::DriveReport::REQUESTED;
  corruption.needs_another_pass |= origin == Origin::kReader;
}

Task<Result<BlockSet>> PieceRepairer::read_intact_blocks(DriveId id, PieceKey key, TrafficClass traffic_class) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, drives_.find_readable_drive(id));
  const std::optional<StripeLayout> layout = drive->get_store().find_piece(key);
  BlockSet blocks;
  if (!layout) co_return blocks;
  const RangeReader read = [&](BlockSpan span) {
    return read_range(drive->get_store(), key, *layout, span, traffic_class);
  };
  const auto ranges = co_await read_readable_ranges(read, {0, layout->piece_size});
  if (ranges.get_code() == ErrorCode::kNotFound) co_return blocks;
  DCFS_CO_RETURN_IF_ERROR(ranges);
  for (const PieceRange& range : *ranges) blocks |= find_intact_blocks(key.stripe, *layout, range);
  co_return blocks;
}

void PieceRepairer::queue_repair(DriveId id, const PieceKey& key, const StripeLayout& layout) {
  if (queued_pieces_.size() >= kMaxQueuedRepairCount || !queued_pieces_.emplace(id, key).second) return;
  scope_.spawn(run_repair(id, key, layout));
}

Task<> PieceRepairer::run_repair(DriveId id, PieceKey key, StripeLayout layout) {
  const Semaphore::Permit permit = co_await repair_permits_.acquire();
  if (const Status status = co_await repair_piece(id, key, layout); !status.is_ok()) {
    DCFS_LOG_WARNING("cannot repair the piece of stripe {} on {}: {}", key.stripe,
                     describe_drive(cluster_.get_map(), id), status.to_string());
  }
  queued_pieces_.erase({id, key});
}

Task<Status> PieceRepairer::repair_piece(DriveId id, PieceKey key, StripeLayout layout) {
  if (!is_member(cluster_.get_map(), {id, key.slot})) co_return Status();
  if (!needs_repair(id, key, layout)) {
    // Most reports of a missing piece come from a reader that raced with a deletion.
    if (co_await resolve_stripe(cluster_, key.stripe) != proto::ResolveStripes::REFERENCED) co_return Status();
    DCFS_CO_ASSIGN_OR_RETURN(const auto drive, drives_.find_writable_drive(id));
    if (!drive->get_store().find_piece(key)) {
      DCFS_LOG_WARNING("{} lacks its piece of stripe {}", describe_drive(cluster_.get_map(), id), key.stripe);
      drive->get_usage().set_damaged(key, true);
    }
  }
  const Status status = co_await rebuild_piece(id, key, layout);
  const uint64_t recovery_term = get_last_recovery_term(cluster_.get_map());
  // A deletion of the stripe may have made the repair fail, or may have been undone by it.
  if (co_await resolve_stripe(cluster_, key.stripe) != proto::ResolveStripes::GARBAGE) co_return status;
  if (!(co_await drives_.confirm_deletion(recovery_term)).is_ok()) co_return status;
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, drives_.find_writable_drive(id));
  co_return co_await drive->delete_pieces({key});
}

Task<Status> PieceRepairer::rebuild_piece(DriveId id, PieceKey key, StripeLayout layout) {
  if (!needs_repair(id, key, layout)) co_return Status();
  const proto::GroupRecord& group = *cluster_.get_map().get_groups().find(key.slot.group);
  const uint32_t target_index = layout.get_piece_index(key.stripe, key.slot.slot);
  FetchRequest request{group.id(), key.stripe, layout, {}, {target_index}, TrafficClass::kGentleRebuild};
  for (int slot = 0; slot < group.drive_ids_size(); ++slot) {
    const uint32_t index = layout.get_piece_index(key.stripe, slot);
    if (index < layout.get_piece_count() && index != target_index) {
      request.sources.push_back({group.drive_ids(slot), index});
    }
  }
  request.damaged_sources.push_back({id, target_index});
  StripeFetch fetch(cluster_, loads_, std::move(request));
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<PieceRange> pieces, co_await fetch.wait_for_pieces());

  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, drives_.find_writable_drive(id));
  co_await drive->wait_for_piece(key);
  if (!needs_repair(id, key, layout)) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(co_await drive->write_piece(
      key, layout, {std::move(pieces[0].data), std::move(pieces[0].checksums)}, TrafficClass::kGentleRebuild));
  drive->get_usage().get_corruption().repaired_bytes += layout.piece_size;
  co_return Status();
}

bool PieceRepairer::needs_repair(DriveId id, const PieceKey& key, const StripeLayout& layout) const {
  const auto drive = drives_.find_writable_drive(id);
  if (!drive.is_ok() || !is_member(cluster_.get_map(), {id, key.slot})) return false;
  return (*drive)->get_usage().is_damaged(key) || (*drive)->get_store().find_piece(key).value_or(layout) != layout;
}

}  // namespace dcfs::storage
