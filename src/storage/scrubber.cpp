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
  for (uint32_t index = 0; index < drives_.get_states().size(); ++index) scope_.spawn(scrub_drive(index));
}

Task<> Scrubber::scrub_drive(uint32_t index) {
  // The position is not stored. A random start gives each slot its turn on a server that restarts often.
  const uint64_t start_position = get_random()();
  Pace pace{0, get_time()};
  while (true) {
    const std::optional<DriveId> id = drives_.find_drive_id(index);
    std::vector<SlotKey> slots;
    if (id) {
      if (const auto drive = drives_.find_writable_drive(*id); drive.is_ok())
        slots = (*drive)->get_store().list_slots();
    }
    for (size_t step = 0; step < slots.size(); ++step) {
      co_await scrub_slot({*id, slots[(start_position % slots.size() + step) % slots.size()]}, pace);
    }
    co_await sleep_for(kPacingInterval);
  }
}

Task<> Scrubber::scrub_slot(DriveSlot location, Pace& pace) {
  std::vector<PieceEntry> pieces;
  if (const auto drive = drives_.find_writable_drive(location.drive); drive.is_ok()) {
    pieces = (*drive)->get_store().list_pieces(location.slot);
  }
  for (const PieceEntry& piece : pieces) {
    if (!co_await wait_for_credit(location.drive, pace)) co_return;
    const auto outcome = co_await repairer_.verify_piece(location.drive, {location.slot, piece.stripe}, piece.layout,
                                                         TrafficClass::kMaintenance);
    if (!outcome.is_ok()) co_return;
  }
  if (!pieces.empty()) garbage_collector_.schedule_slot(location);
}

Task<bool> Scrubber::wait_for_credit(DriveId id, Pace& pace) {
  while (true) {
    double piece_count = 0;
    if (const auto drive = drives_.find_writable_drive(id); drive.is_ok()) {
      piece_count = static_cast<double>((*drive)->get_store().get_statistics().piece_count);
    }
    if (piece_count == 0) co_return false;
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
