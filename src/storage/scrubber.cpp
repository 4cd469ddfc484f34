#include "storage/scrubber.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

// The pace is recomputed this often, so that it follows the setting and the drive's contents.
constexpr Duration kPacingInterval = 2s;

}  // namespace

Scrubber::Scrubber(ClusterClient& cluster, DriveSet& drives, PieceRepairer& repairer,
                   GarbageCollector& garbage_collector)
    : cluster_(cluster), drives_(drives), repairer_(repairer), garbage_collector_(garbage_collector) {
  for (const auto& [index, state] : drives_.get_states()) scope_.spawn(scrub_drive(index));
}

Task<> Scrubber::scrub_drive(uint32_t index) {
  // The position is not stored. A random start gives each slot its turn on a server that restarts often.
  const uint64_t start_position = get_random()();
  Pace pace{0, get_time()};
  while (true) {
    const std::optional<DriveId> id = drives_.find_drive_id(index);
    if (id && !is_scrub_requested(*id)) co_await scrub_slots(*id, start_position, &pace);
    if (id && is_scrub_requested(*id)) co_await run_requested_scrub(*id);
    co_await sleep_for(kPacingInterval);
  }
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
  if (!co_await scrub_slots(id, 0, nullptr) || scrubbed_drive.expired()) co_return;
  CorruptionState& corruption = scrubbed_drive.lock()->get_usage().get_corruption();
  if (!corruption.needs_another_pass) corruption.scrub_state = proto::DriveReport::COMPLETED;
}

Task<bool> Scrubber::scrub_slots(DriveId id, uint64_t start_position, Pace* pace) {
  std::vector<SlotKey> slots;
  if (const auto drive = drives_.find_writable_drive(id); drive.is_ok()) slots = (*drive)->get_store().list_slots();
  for (size_t step = 0; step < slots.size(); ++step) {
    if (!co_await scrub_slot({id, slots[(start_position % slots.size() + step) % slots.size()]}, pace)) co_return false;
  }
  co_return drives_.find_writable_drive(id).is_ok();
}

Task<bool> Scrubber::scrub_slot(DriveSlot location, Pace* pace) {
  std::vector<PieceEntry> pieces;
  if (const auto drive = drives_.find_writable_drive(location.drive); drive.is_ok()) {
    pieces = (*drive)->get_store().list_pieces(location.slot);
  }
  for (const PieceEntry& piece : pieces) {
    if (pace != nullptr && !co_await wait_for_credit(location.drive, *pace)) co_return false;
    const auto outcome = co_await repairer_.verify_piece(location.drive, {location.slot, piece.stripe}, piece.layout,
                                                         TrafficClass::kMaintenance, PieceRepairer::Origin::kScrub);
    if (!outcome.is_ok()) co_return false;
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
    const Duration interval = std::max(cluster_.get_map().get_settings().scrub_interval, kPacingInterval);
    const Duration elapsed = get_time() - std::exchange(pace.update_time, get_time());
    pace.piece_credit =
        std::min(pace.piece_credit + piece_count * to_seconds(elapsed) / to_seconds(interval), piece_count);
    if (pace.piece_credit >= 1) break;
    co_await sleep_for(kPacingInterval);
  }
  pace.piece_credit -= 1;
  co_return true;
}

}  // namespace dcfs::storage
