#include "storage/pieces/inventory_client.h"

#include "cluster/routing/drive_call.h"

namespace dcfs::storage {
namespace {

// A seal waits for the client writes that are queued on the drive.
constexpr Duration kInventoryTimeout = 15s;

Result<Inventory> validate_inventory(Inventory inventory) {
  if (!inventory.failure().empty()) return Status(ErrorCode::kUnavailable, inventory.failure());
  if (inventory.digests_size() != inventory.usage().classes_size() ||
      (inventory.has_more_pieces() && inventory.pieces().empty())) {
    return make_error(ErrorCode::kInvalidArgument, "inconsistent inventory with {} digests, {} classes and {} pieces",
                      inventory.digests_size(), inventory.usage().classes_size(), inventory.pieces_size());
  }
  return inventory;
}

}  // namespace

Task<Result<Inventory>> InventoryClient::query_inventory(InventoryQuery query) {
  const DriveId drive = query.drive_id();
  const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(drive);
  if (server == nullptr) co_return make_error(ErrorCode::kUnavailable, "drive id {} is not in the map", drive);
  const auto [queue, is_new] = queues_.try_emplace(server->id());
  if (is_new) scope_.spawn(send_queries(server->id()));
  const Future<Result<Inventory>> future;
  queue->second.push_back({std::move(query), future});
  Result<Inventory> inventory = co_await future.wait();
  if (!inventory.is_ok())
    co_return inventory.get_status().add_context("inventory of " + describe_drive(cluster_.get_map(), drive));
  co_return inventory;
}

Task<> InventoryClient::send_queries(ServerId server) {
  std::deque<PendingQuery>& queue = queues_.at(server);
  while (!queue.empty()) {
    const auto batch_end = queue.begin() + std::min<ptrdiff_t>(std::ssize(queue), kMaxInventoryQueryCount);
    std::vector<PendingQuery> batch(std::make_move_iterator(queue.begin()), std::make_move_iterator(batch_end));
    queue.erase(queue.begin(), batch_end);
    co_await send_batch(std::move(batch));
  }
  queues_.erase(server);
}

Task<> InventoryClient::send_batch(std::vector<PendingQuery> batch) {
  proto::InventorySlots::Request request;
  for (const PendingQuery& pending : batch) *request.add_queries() = pending.query;
  auto reply = co_await cluster_.call_on_primary([request = std::move(request)](ClusterClient& primary) {
    return call_drive<proto::InventorySlots>(primary, request.queries(0).drive_id(), request, {},
                                             {.timeout = kInventoryTimeout});
  });
  if (reply.is_ok() && reply->response.inventories_size() != std::ssize(batch)) {
    reply = make_error(ErrorCode::kInvalidArgument, "{} inventories answer {} queries",
                       reply->response.inventories_size(), batch.size());
  }
  for (int index = 0; index < std::ssize(batch); ++index) {
    batch[index].inventory.set(reply.is_ok()
                                   ? validate_inventory(std::move(*reply->response.mutable_inventories(index)))
                                   : reply.get_status());
  }
}

}  // namespace dcfs::storage
