#include "storage/pieces/slot_cleaner.h"

#include <algorithm>

#include "cluster/map/slot_retention.h"
#include "cluster/recovery/generation.h"
#include "common/log.h"

namespace dcfs::storage {
namespace {

// Bounds how long a task's inventory can wait for a deletion.
constexpr size_t kDeletionBatchSize = 16384;

}  // namespace

SlotCleaner::SlotCleaner(ClusterClient& cluster, DriveSet& drives) : cluster_(cluster), drives_(drives) {
  scope_.spawn(clean_slots());
}

// It scans even if the map is unchanged, because a write that was admitted before a change can end long after it.
Task<> SlotCleaner::clean_slots() {
  while (true) {
    co_await sleep_for(kSlotScanInterval);
    std::optional<bool> is_confirmed;
    const uint64_t epoch = cluster_.get_map().get_epoch();
    const uint64_t recovery_term = get_last_recovery_term(cluster_.get_map());
    for (const DriveId id : drives_.list_drive_ids()) {
      find_obsolete_slots(id);
      if (std::ranges::any_of(due_times_[id], [](const auto& entry) { return entry.second <= get_time(); })) {
        if (!is_confirmed.has_value()) is_confirmed = (co_await drives_.confirm_deletion(recovery_term)).is_ok();
        if (*is_confirmed) co_await delete_due_slots(id, epoch);
      }
      co_await drop_outdated_seals(id);
      co_await yield_now();
    }
  }
}

bool SlotCleaner::is_obsolete(const DriveSlot& location) const {
  const ClusterMap& map = cluster_.get_map();
  return map.get_groups().find(location.slot.group) != nullptr && !is_assigned(map, location) &&
         drives_.is_table_complete_for(location.drive);
}

void SlotCleaner::find_obsolete_slots(DriveId id) {
  std::map<SlotKey, TimePoint> previous_due_times = std::exchange(due_times_[id], {});
  const auto drive = drives_.find_writable_drive(id);
  if (!drive.is_ok()) return;
  Scan& scan = scans_[id] = {.map_epoch = drives_.is_map_current() ? cluster_.get_map().get_epoch() : 0};
  for (const SlotKey slot : (*drive)->get_usage().list_slots()) {
    if (!is_obsolete({id, slot})) continue;
    const proto::SlotUsage usage = (*drive)->get_usage().get_usage(slot);
    for (const proto::StripeClassUsage& stripe_class : usage.classes())
      scan.obsolete_bytes += stripe_class.piece_bytes();
    due_times_[id][slot] = previous_due_times.try_emplace(slot, get_time() + kSlotDeletionDelay).first->second;
  }
}

Task<> SlotCleaner::delete_due_slots(DriveId id, uint64_t confirmed_epoch) {
  auto position = due_times_[id].begin();
  while (position != due_times_[id].end()) {
    const auto drive = drives_.find_writable_drive(id);
    if (!drive.is_ok()) co_return;
    // Nothing suspends between this check of the map and the admission of the deletion. A task that is assigned the
    // slot later takes its inventory only after the deletion has ended.
    std::vector<PieceKey> keys;
    for (; position != due_times_[id].end() && keys.size() < kDeletionBatchSize; ++position) {
      const auto& [slot, due_time] = *position;
      if (due_time > get_time() || !is_obsolete({id, slot})) continue;
      if (cluster_.get_map().get_groups().find(slot.group)->epoch() > confirmed_epoch) continue;
      for (const PieceEntry& piece : (*drive)->get_store().list_pieces(slot)) keys.push_back({slot, piece.stripe});
      for (const StripeId stripe : (*drive)->get_usage().list_damaged_stripes(slot)) keys.push_back({slot, stripe});
    }
    if (const Status status = co_await (*drive)->delete_pieces(std::move(keys)); !status.is_ok()) {
      DCFS_LOG_WARNING("cannot delete obsolete slots on {}: {}", describe_drive(cluster_.get_map(), id),
                       status.to_string());
    }
  }
}

// The map refuses writes at a past version by itself, also after a restart.
Task<> SlotCleaner::drop_outdated_seals(DriveId id) {
  const auto drive = drives_.find_writable_drive(id);
  if (!drive.is_ok()) co_return;
  PieceStore& store = (*drive)->get_store();
  const auto is_outdated = [&](GroupId group) {
    return store.get_sealed_version(group) < get_group_version(cluster_.get_map(), group);
  };
  TaskScope scope;
  for (const GroupId group : store.list_sealed_groups()) {
    if (!is_outdated(group)) continue;
    scope.spawn([&, group]() -> Task<> {
      // The next task may have sealed the group since the spawn. A failure shows as the failure of the drive.
      if (is_outdated(group)) std::ignore = co_await store.forget_group(group);
    });
  }
  co_await scope.join();
}

}  // namespace dcfs::storage
