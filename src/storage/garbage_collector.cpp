#include "storage/garbage_collector.h"

#include "cluster/generation.h"
#include "common/log.h"
#include "storage/stripe_resolver.h"

namespace dcfs::storage {
namespace {

// By then a stripe is normally committed, or its id range is closed.
constexpr Duration kCheckDelay = 25s;
// The shards skip a server with their deletions until their maps show that it is back.
constexpr Duration kSweepDelay = 6s;
constexpr Duration kIdleInterval = 2s;
// Together they limit the load on the shards to about 40,000 stripes per second from each server.
constexpr size_t kBatchSize = 4096;
constexpr Duration kBatchInterval = 100ms;
// Beyond it, whole slots are queued instead of pieces.
constexpr size_t kMaxQueuedPieceCount = 1 << 20;

}  // namespace

GarbageCollector::GarbageCollector(ClusterClient& cluster, ServerId server_id, DriveSet& drives)
    : cluster_(cluster), server_id_(server_id), drives_(drives) {
  scope_.spawn(collect_garbage());
}

void GarbageCollector::schedule_piece(DriveId drive, const PieceKey& key) {
  if (piece_queue_.size() >= kMaxQueuedPieceCount) return schedule_slot({drive, key.slot});
  piece_queue_.push_back({get_time() + kCheckDelay, {drive, key}});
}

void GarbageCollector::schedule_slot(const DriveSlot& location) {
  schedule_slot_at(location, get_time() + kCheckDelay);
}

void GarbageCollector::schedule_slot_at(const DriveSlot& location, TimePoint due_time) {
  if (queued_slots_.insert(location).second) slot_queue_.emplace(due_time, location);
}

Task<> GarbageCollector::collect_garbage() {
  while (true) {
    std::vector<Candidate> candidates;
    if (is_garbage_collection_off(cluster_.get_map())) {
      record_epoch_ = 0;  // A sweep follows, for the stripes that the recovered shards do not know.
    } else if (drives_.is_map_current()) {
      schedule_all_slots_after_absence();
      candidates = take_due_candidates();
    }
    const bool has_backlog = candidates.size() >= kBatchSize;
    if (!candidates.empty()) co_await check_candidates(std::move(candidates));
    co_await sleep_for(has_backlog ? kBatchInterval : kIdleInterval);
  }
}

// A map may skip from UP to UP, so any change of the record of the server or of a drive counts as an absence. So does
// the start.
void GarbageCollector::schedule_all_slots_after_absence() {
  const ClusterMap& map = cluster_.get_map();
  const proto::ServerRecord* server = map.get_servers().find(server_id_);
  if (server == nullptr || server->state() != proto::UP) return;
  uint64_t epoch = server->epoch();
  for (const DriveId id : drives_.list_drive_ids()) epoch = std::max(epoch, map.get_drives().find(id)->epoch());
  if (std::exchange(record_epoch_, epoch) != epoch) sweep_time_ = get_time() + kSweepDelay;
  if (get_time() < sweep_time_) return;
  sweep_time_ = TimePoint::max();
  for (const DriveId id : drives_.list_drive_ids()) {
    const auto drive = drives_.find_writable_drive(id);
    if (!drive.is_ok()) continue;
    for (const SlotKey slot : (*drive)->get_store().list_slots()) schedule_slot_at({id, slot}, get_time());
  }
}

std::vector<GarbageCollector::Candidate> GarbageCollector::take_due_candidates() {
  const TimePoint now = get_time();
  std::vector<Candidate> candidates;
  while (candidates.size() < kBatchSize && !piece_queue_.empty() && piece_queue_.front().first <= now) {
    const Candidate candidate = piece_queue_.front().second;
    piece_queue_.pop_front();
    const auto drive = drives_.find_writable_drive(candidate.drive);
    if (!drive.is_ok()) continue;
    // On a slow drive, the write that scheduled the check may still be queued.
    if ((*drive)->has_mutation(candidate.key)) {
      schedule_piece(candidate.drive, candidate.key);
    } else if ((*drive)->get_store().find_piece(candidate.key)) {
      candidates.push_back(candidate);
    }
  }
  while (candidates.size() < kBatchSize && !slot_queue_.empty() && slot_queue_.begin()->first <= now) {
    const DriveSlot location = slot_queue_.extract(slot_queue_.begin()).value().second;
    queued_slots_.erase(location);
    const auto drive = drives_.find_writable_drive(location.drive);
    if (!drive.is_ok()) continue;
    // A deletion can miss a piece until the swap, so the check that counts is the one after the task.
    if (is_task_destination(cluster_.get_map(), location)) {
      schedule_slot_at(location, now + kIdleInterval);
      continue;
    }
    for (const PieceEntry& piece : (*drive)->get_store().list_pieces(location.slot)) {
      candidates.push_back({location.drive, {location.slot, piece.stripe}});
    }
  }
  return candidates;
}

Task<> GarbageCollector::check_candidates(std::vector<Candidate> candidates) {
  std::vector<StripeId> stripes;
  stripes.reserve(candidates.size());
  for (const Candidate& candidate : candidates) stripes.push_back(candidate.key.stripe);
  const std::vector<Fate> fates = co_await resolve_stripes(cluster_, std::move(stripes), OpenRanges::kKeep);

  const bool is_off = is_garbage_collection_off(cluster_.get_map());
  std::map<DriveId, std::vector<PieceKey>> garbage;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& candidate = candidates[index];
    if (fates[index] == proto::ResolveStripes::GARBAGE && !is_off) {
      garbage[candidate.drive].push_back(candidate.key);
    } else if (fates[index] != proto::ResolveStripes::REFERENCED) {
      schedule_piece(candidate.drive, candidate.key);
    }
  }
  for (auto& [id, keys] : garbage) {
    const auto drive = drives_.find_writable_drive(id);
    if (!drive.is_ok()) continue;
    if (const Status status = co_await (*drive)->delete_pieces(std::move(keys)); !status.is_ok()) {
      DCFS_LOG_WARNING("cannot delete garbage on drive {}: {}", id, status.to_string());
    }
  }
}

}  // namespace dcfs::storage
