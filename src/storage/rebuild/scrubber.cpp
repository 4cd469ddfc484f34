#include "storage/rebuild/scrubber.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

// The pace is recomputed this often, so that it follows the setting and the drive's contents.
constexpr Duration kPacingInterval = 2s;
// A journal is small, and one damaged block of it costs the whole drive at its next start.
constexpr Duration kMaxJournalInterval = 1h;

}  // namespace

Scrubber::Scrubber(ClusterClient& cluster, DriveSet& drives, PieceRepairer& repairer,
                   GarbageCollector& garbage_collector)
    : cluster_(cluster), drives_(drives), repairer_(repairer), garbage_collector_(garbage_collector) {
  for (const auto& [index, state] : drives_.get_states()) {
    scope_.spawn(scrub_drive(index));
    scope_.spawn(scrub_journal(index));
  }
}

Task<> Scrubber::scrub_drive(uint32_t index) {
  Pace pace;
  while (true) {
    const DriveId id = drives_.find_drive_id(index).value_or(0);
    if (const auto drive = drives_.find_writable_drive(id); drive.is_ok() && pace.drive != id) {
      pace = load_pace(id, (*drive)->get_store());
    }
    if (id != 0 && pace.drive == id && !is_scrub_requested(id) && co_await scrub_slots(id, &pace)) pace.last_key = {};
    if (is_scrub_requested(id)) co_await run_requested_scrub(id);
    co_await sleep_for(kPacingInterval);
  }
}

// Opening the drive has read its journal.
Task<> Scrubber::scrub_journal(uint32_t index) {
  for (TimePoint last_time = get_time();; co_await sleep_for(kPacingInterval)) {
    if (get_time() < last_time + std::min(get_interval(), kMaxJournalInterval)) continue;
    last_time = get_time();
    // A failure shows as the failure of the drive.
    if (const auto drive = drives_.get_states().at(index).drive)
      std::ignore = co_await drive->get_store().verify_journal();
  }
}

Duration Scrubber::get_interval() const {
  return std::max(cluster_.get_map().get_settings().scrub_interval, kPacingInterval);
}

Scrubber::Pace Scrubber::load_pace(DriveId id, PieceStore& store) const {
  const ScrubProgress progress = store.get_scrub_progress();
  const int64_t wall_time_ns = Executor::get_current().get_wall_time();
  Pace pace{id, progress.last_key, 0, get_time(), get_time()};
  if (progress.wall_time_ns == 0 || progress.wall_time_ns > wall_time_ns) {
    store.set_scrub_progress({progress.last_key, wall_time_ns});
  } else {
    pace.update_time -= std::min(Duration(wall_time_ns - progress.wall_time_ns), get_interval());
  }
  return pace;
}

void Scrubber::store_pace(Pace& pace, PieceStore& store) const {
  if (store.get_scrub_progress().last_key == pace.last_key) return;
  const double credit_fraction = pace.piece_credit / static_cast<double>(store.get_statistics().piece_count);
  const auto credit_time = std::chrono::round<Duration>(credit_fraction * get_interval());
  store.set_scrub_progress({pace.last_key, Executor::get_current().get_wall_time() - credit_time.count()});
  pace.store_time = get_time();
}

// The map keeps the request across a restart of the server.
bool Scrubber::is_scrub_requested(DriveId id) const {
  const auto drive = drives_.find_writable_drive(id);
  if (!drive.is_ok()) return false;
  const proto::DriveReport::ScrubState state = (*drive)->get_usage().get_corruption().scrub_state;
  return state == proto::DriveReport::REQUESTED ||
         (state == proto::DriveReport::NOT_REQUESTED && cluster_.get_map().get_drives().find(id)->needs_scrub());
}

Task<> Scrubber::run_requested_scrub(DriveId id) {
  // A drive that is reopened meanwhile starts again.
  const std::weak_ptr<LocalDrive> scrubbed_drive = *drives_.find_writable_drive(id);
  scrubbed_drive.lock()->get_usage().get_corruption().needs_another_pass = false;
  if (!co_await scrub_slots(id, nullptr) || scrubbed_drive.expired()) co_return;
  CorruptionState& corruption = scrubbed_drive.lock()->get_usage().get_corruption();
  if (!corruption.needs_another_pass) corruption.scrub_state = proto::DriveReport::COMPLETED;
}

Task<bool> Scrubber::scrub_slots(DriveId id, Pace* pace) {
  std::vector<SlotKey> slots;
  if (const auto drive = drives_.find_writable_drive(id); drive.is_ok()) slots = (*drive)->get_store().list_slots();
  for (const SlotKey slot : slots) {
    if (pace != nullptr && slot < pace->last_key.slot) continue;
    if (!co_await scrub_slot({id, slot}, pace)) co_return false;
  }
  co_return drives_.find_writable_drive(id).is_ok();
}

Task<bool> Scrubber::scrub_slot(DriveSlot location, Pace* pace) {
  std::vector<PieceEntry> pieces;
  if (const auto drive = drives_.find_writable_drive(location.drive); drive.is_ok()) {
    pieces = (*drive)->get_store().list_pieces(location.slot);
  }
  for (const PieceEntry& piece : pieces) {
    const PieceKey key{location.slot, piece.stripe};
    if (pace != nullptr && key <= pace->last_key) continue;
    if (pace != nullptr && !co_await wait_for_credit(location.drive, *pace)) co_return false;
    const auto outcome = co_await repairer_.verify_piece(location.drive, key, piece.layout, TrafficClass::kMaintenance,
                                                         PieceRepairer::Origin::kScrub);
    if (!outcome.is_ok()) co_return false;
    if (pace != nullptr) pace->last_key = key;
    if (*outcome == proto::VerifyPieces::CORRUPT) co_await repairer_.wait_for_queued_repairs();
  }
  if (!pieces.empty()) garbage_collector_.schedule_slot(location);
  co_return true;
}

Task<bool> Scrubber::wait_for_credit(DriveId id, Pace& pace) {
  while (true) {
    double piece_count = 0;
    if (const auto drive = drives_.find_writable_drive(id); drive.is_ok()) {
      piece_count = static_cast<double>((*drive)->get_store().get_statistics().piece_count);
    }
    if (piece_count == 0 || is_scrub_requested(id)) co_return false;
    const Duration elapsed = get_time() - std::exchange(pace.update_time, get_time());
    pace.piece_credit =
        std::min(pace.piece_credit + piece_count * to_seconds(elapsed) / to_seconds(get_interval()), piece_count);
    if (pace.piece_credit < 1 || get_time() >= pace.store_time + kPacingInterval) {
      store_pace(pace, (*drives_.find_writable_drive(id))->get_store());
    }
    if (pace.piece_credit >= 1) break;
    co_await sleep_for(kPacingInterval);
  }
  pace.piece_credit -= 1;
  co_return true;
}

}  // namespace dcfs::storage
