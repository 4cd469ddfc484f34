#pragma once

#include <deque>
#include <map>

#include "storage/pieces/inventory_service.h"

namespace dcfs::storage {

// Sends the inventory queries of one thread's tasks, in batches, with one call at a time to each server.
class InventoryClient {
 public:
  explicit InventoryClient(ClusterClient& cluster) : cluster_(cluster) {}

  Task<Result<Inventory>> query_inventory(InventoryQuery query);
  const ClusterMap& get_map() const { return cluster_.get_map(); }

 private:
  struct PendingQuery {
    InventoryQuery query;
    Future<Result<Inventory>> inventory;
  };

  Task<> send_queries(ServerId server);
  Task<> send_batch(std::vector<PendingQuery> batch);

  ClusterClient& cluster_;
  std::map<ServerId, std::deque<PendingQuery>> queues_;  // A server has an entry while send_queries() runs for it.
  TaskScope scope_;
};

}  // namespace dcfs::storage
