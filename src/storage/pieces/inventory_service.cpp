#include "storage/pieces/inventory_service.h"

#include <algorithm>
#include <functional>

#include "storage/drive_thread.h"

namespace dcfs::storage {
namespace {

// About 1 MiB.
constexpr size_t kMaxPiecesPerResponse = 32768;

DriveSlot get_location(const InventoryQuery& query) { return {query.drive_id(), {query.group_id(), query.slot()}}; }

void add_page(LocalDrive& drive, SlotKey slot, StripeId first_stripe, size_t page_size, Inventory& inventory) {
  const std::vector<PieceEntry> pieces = drive.get_store().list_pieces(slot);
  auto position = std::ranges::lower_bound(pieces, first_stripe, {}, &PieceEntry::stripe);
  for (; position != pieces.end() && page_size > 0; ++position, --page_size) {
    proto::InventorySlots::Piece& piece = *inventory.add_pieces();
    piece.set_stripe_id(position->stripe);
    *piece.mutable_layout() = serialize_layout(position->layout);
    piece.set_is_damaged(drive.get_usage().is_damaged({slot, position->stripe}));
  }
  inventory.set_has_more_pieces(position != pieces.end());
}

// The task has restored each missing piece or counted its stripe as unavailable. Reporting it would repeat the task.
void forget_missing_pieces(LocalDrive& drive, SlotKey slot) {
  for (const StripeId stripe : drive.get_usage().list_damaged_stripes(slot)) {
    if (!drive.get_store().find_piece({slot, stripe})) drive.get_usage().set_damaged({slot, stripe}, false);
  }
}

Status check_assignment(const ClusterMap& map, const InventoryQuery& query) {
  const uint64_t version = get_group_version(map, query.group_id());
  if (version == query.group_version() && is_assigned(map, get_location(query))) return {};
  return make_error(ErrorCode::kStaleVersion,
                    "slot {} of group {} is not on the drive at version {}; the map has version {}", query.slot(),
                    query.group_id(), query.group_version(), version);
}

Task<Result<Inventory>> take_inventory(DriveThread& thread, const InventoryQuery& query, size_t page_size) {
  const ClusterMap& map = thread.cluster.get_map();
  // Once this thread's map shows the assignment, no further cleanup of the slot starts while the task lasts.
  co_await thread.drives.wait_for_current_map(get_time() + kMapLagTimeout, [&] {
    return get_group_version(map, query.group_id()) > query.group_version() || check_assignment(map, query).is_ok();
  });
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, thread.drives.find_writable_drive(query.drive_id()));
  DCFS_CO_RETURN_IF_ERROR(check_assignment(map, query));
  const SlotKey slot = get_location(query).slot;
  DCFS_CO_RETURN_IF_ERROR(co_await drive->get_store().seal_group(slot.group, query.group_version()));
  co_await drive->wait_for_slot(slot);
  DCFS_CO_RETURN_IF_ERROR(drive->get_store().get_failure());
  DCFS_CO_RETURN_IF_ERROR(check_assignment(map, query));

  Inventory inventory;
  if (query.kind() == proto::InventorySlots::PIECES)
    add_page(*drive, slot, query.first_stripe_id(), page_size, inventory);
  if (query.kind() == proto::InventorySlots::FINAL) forget_missing_pieces(*drive, slot);
  // A new member may have pieces from an earlier assignment, and has missed the deletions since.
  if (query.kind() == proto::InventorySlots::FINAL && !is_member(map, get_location(query))) {
    thread.garbage_collector.schedule_slot(get_location(query));
  }
  inventory.set_incarnation(thread.drives.get_incarnation());
  *inventory.mutable_usage() = drive->get_usage().get_usage(slot);
  for (const uint64_t digest : drive->get_usage().get_digests(slot)) inventory.add_digests(digest);
  co_return inventory;
}

}  // namespace

InventoryService::InventoryService(ClusterClient& cluster, DriveThreads& threads)
    : cluster_(cluster), threads_(threads), service_(cluster.get_endpoint()) {
  service_.add_method<proto::InventorySlots>(Role::kServer, std::bind_front(&InventoryService::inventory_slots, this));
}

Task<Result<proto::InventorySlots::Response>> InventoryService::inventory_slots(proto::InventorySlots::Request request,
                                                                                CallContext& /*context*/) {
  if (request.queries_size() > kMaxInventoryQueryCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} queries exceed the limit of {}", request.queries_size(),
                         kMaxInventoryQueryCount);
  }
  const size_t listing_count =
      std::ranges::count(request.queries(), proto::InventorySlots::PIECES, &InventoryQuery::kind);
  const size_t page_size = kMaxPiecesPerResponse / std::max<size_t>(listing_count, 1);
  // The queries run concurrently, so that the seals of one drive share a sync.
  std::vector<Task<Result<Inventory>>> tasks;
  for (const InventoryQuery& query : request.queries()) {
    const auto take = [query, page_size](DriveThread& thread) { return take_inventory(thread, query, page_size); };
    tasks.push_back(threads_.find_owner(cluster_.get_map(), query.drive_id()).call(take));
  }
  proto::InventorySlots::Response response;
  for (Result<Inventory>& inventory : co_await when_all(std::move(tasks))) {
    if (inventory.is_ok()) {
      *response.add_inventories() = *std::move(inventory);
    } else {
      response.add_inventories()->set_failure(inventory.get_status().to_string());
    }
  }
  co_return response;
}

}  // namespace dcfs::storage
