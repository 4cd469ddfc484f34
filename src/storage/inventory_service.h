#pragma once

#include "proto/storage.pb.h"
#include "storage/drive_set.h"
#include "storage/garbage_collector.h"

namespace dcfs::storage {

using InventoryQuery = proto::InventorySlots::Query;
using Inventory = proto::InventorySlots::Inventory;

inline constexpr int kMaxInventoryQueryCount = 256;

// Serves InventorySlots.
class InventoryService {
 public:
  InventoryService(ClusterClient& cluster, DriveSet& drives, GarbageCollector& garbage_collector);

 private:
  Task<Result<proto::InventorySlots::Response>> inventory_slots(proto::InventorySlots::Request request,
                                                                CallContext& context);
  Task<Result<Inventory>> take_inventory(const InventoryQuery& query, size_t page_size);
  Status check_assignment(const InventoryQuery& query) const;

  ClusterClient& cluster_;
  DriveSet& drives_;
  GarbageCollector& garbage_collector_;
  RpcService service_;
};

}  // namespace dcfs::storage
