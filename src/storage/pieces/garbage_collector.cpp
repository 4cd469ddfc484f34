#include "storage/pieces/garbage_collector.h"

#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "storage/pieces/stripe_resolver.h"

namespace dcfs::storage {
namespace {

// The shards skip a server with their deletions until their maps show that it is back.
constexpr Duration kSweepDelay = 6s;
constexpr Duration kIdleInterval = 2s;
// Together they limit the load on the shards to about 40,000 stripes per second from each server.
constexpr size_t kBatchSize = 4096;
constexpr Duration kBatchInterval = 100ms;
// Beyond it, whole slots are queued instead of pieces.
constexpr size_t kMaxQueuedPieceCount = 1 << 20;

}  // namespace

GarbageCollector::GarbageCollector(ClusterClient& cluster, ServerId server_id, DriveSet& drives, double share)
    : cluster_(cluster), server_id_(server_id), drives_(drives), share_(share) {
  scope_.spawn(collect_garbage());
}

void GarbageCollector::schedule_piece(DriveId drive, const PieceKey& key) {
  if (piece_queue_.size() >= scale_limit(kMaxQueuedPieceCount, share_)) return schedule_slot({drive, key.slot});
  piece_queue_.push_back({get_time() + timeouts::kGarbageCheckDelay, {drive, key}});
}

void GarbageCollector::schedule_slot(const DriveSlot& location) {
  if (queued_slots_.contains(location)) return;
  const auto drive = drives_.find_writable_drive(location.drive);
  const bool is_empty = drive.is_ok() && (*drive)->get_store().list_pieces(location.slot).empty();
  schedule_slot_at(location, get_time() + timeouts::kGarbageCheckDelay, is_empty ? LiveTime(get_time()) : std::nullopt);
}

void GarbageCollector::schedule_slot_at(const DriveSlot& location, TimePoint due_time, LiveTime live_time) {
  const auto [entry, is_new] = queued_slots_.emplace(location, live_time);
  entry->second = std::min(entry->second, live_time);
  if (is_new) slot_queue_.emplace(due_time, location);
}

Task<> GarbageCollector::collect_garbage() {
  while (true) {
    std::vector<Candidate> candidates;
    if (is_garbage_collection_off(cluster_.get_map())) {
      record_epoch_ = 0;  // A sweep follows, for the stripes that the recovered shards do not know.
      last_present_time_.reset();
    } else if (drives_.is_map_current()) {
      schedule_all_slots_after_absence();
      candidates = take_due_candidates();
    }
    const bool has_backlog = candidates.size() >= kBatchSize;
    const uint64_t epoch = drives_.is_map_current() ? cluster_.get_map().get_epoch() : 0;
    const auto timed =
        std::ranges::partition(candidates, [](const Candidate& candidate) { return !candidate.live_time; });
    co_await check_candidates({candidates.begin(), timed.begin()});
    co_await check_candidates({timed.begin(), timed.end()});
    const bool awaits_second_sweep = has_undecided_pieces_ && sweep_time_ != TimePoint::max();
    if (!has_backlog && !awaits_second_sweep) checked_epoch_ = epoch;
    co_await sleep_for(has_backlog ? std::chrono::round<Duration>(kBatchInterval / share_) : kIdleInterval);
  }
}

// A map may skip from UP to UP, so any change of the record of the server or of a drive counts as an absence. So does
// the start.
void GarbageCollector::schedule_all_slots_after_absence() {
  const ClusterMap& map = cluster_.get_map();
  const proto::ServerRecord* server = map.get_servers().find(server_id_);
  if (server == nullptr || server->state() != proto::UP) return;
  uint64_t epoch = server->epoch();
  bool are_drives_up = true;
  for (const DriveId id : drives_.list_drive_ids()) {
    epoch = std::max(epoch, map.get_drives().find(id)->epoch());
    are_drives_up &= map.is_drive_up(id);
  }
  const bool has_returned = std::exchange(record_epoch_, epoch) != epoch;
  if (has_returned) {
    sweep_time_ = get_time() + kSweepDelay;
    has_undecided_pieces_ = false;
  }
  // After a pause or in a partition, the map still shows the server as up.
  const std::optional<TimePoint> confirmation_time = drives_.find_map_confirmation_time();
  if (sweep_time_ == TimePoint::max() && are_drives_up && confirmation_time) last_present_time_ = confirmation_time;
  // The first sweep frees the space that a rebuild or a write may need at once. The second is the complete one.
  if (!has_returned) {
    if (get_time() < sweep_time_) return;
    sweep_time_ = TimePoint::max();
  }
  for (const DriveId id : drives_.list_drive_ids()) {
    const auto drive = drives_.find_writable_drive(id);
    if (!drive.is_ok()) continue;
    for (const SlotKey slot : (*drive)->get_store().list_slots())
      schedule_slot_at({id, slot}, get_time(), last_present_time_);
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
    const LiveTime live_time = queued_slots_.extract(location).mapped();
    const auto drive = drives_.find_writable_drive(location.drive);
    if (!drive.is_ok()) continue;
    // A deletion can miss a piece until the swap, so the check that counts is the one after the task.
    if (is_task_destination(cluster_.get_map(), location)) {
      schedule_slot_at(location, now + kIdleInterval, live_time);
      continue;
    }
    for (const PieceEntry& piece : (*drive)->get_store().list_pieces(location.slot)) {
      candidates.push_back({location.drive, {location.slot, piece.stripe}, live_time});
    }
  }
  return candidates;
}

Task<> GarbageCollector::check_candidates(std::vector<Candidate> candidates) {
  if (candidates.empty()) co_return;
  std::vector<StripeId> stripes;
  stripes.reserve(candidates.size());
  for (const Candidate& candidate : candidates) stripes.push_back(candidate.key.stripe);
  const LiveTime live_time = std::ranges::min(candidates, {}, &Candidate::live_time).live_time;
  const uint64_t recovery_term = get_last_recovery_term(cluster_.get_map());
  const std::vector<StripeState> stripe_states =
      co_await resolve_stripes_in_background(cluster_, std::move(stripes), live_time);

  const bool is_confirmed = std::ranges::count(stripe_states, proto::ResolveStripes::GARBAGE) > 0 &&
                            (co_await drives_.confirm_deletion(recovery_term)).is_ok();
  std::map<DriveId, std::vector<PieceKey>> garbage;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& candidate = candidates[index];
    if (stripe_states[index] == proto::ResolveStripes::GARBAGE && is_confirmed) {
      garbage[candidate.drive].push_back(candidate.key);
    } else if (stripe_states[index] != proto::ResolveStripes::REFERENCED) {
      has_undecided_pieces_ = true;
      if (const auto drive = drives_.find_writable_drive(candidate.drive);
          drive.is_ok() && stripe_states[index] == proto::ResolveStripes::GARBAGE)
        (*drive)->release_pieces({&candidate.key, 1}, recovery_term);
      schedule_piece(candidate.drive, candidate.key);
    }
  }
  for (auto& [id, keys] : garbage) {
    const auto drive = drives_.find_writable_drive(id);
    if (!drive.is_ok()) continue;
    if (const Status status = co_await (*drive)->delete_pieces(std::move(keys)); !status.is_ok()) {
      DCFS_LOG_WARNING("cannot delete garbage on {}: {}", describe_drive(cluster_.get_map(), id), status.to_string());
    }
  }
}

}  // namespace dcfs::storage
