#pragma once

#include "cluster/cluster_client.h"
#include "proto/storage.pb.h"

namespace dcfs::storage {

struct DriveThreads;

using InventoryQuery = proto::InventorySlots::Query;
using Inventory = proto::InventorySlots::Inventory;

inline constexpr int kMaxInventoryQueryCount = 256;

// Serves InventorySlots. Each query runs on the thread of its drive.
class InventoryService {
 public:
  InventoryService(ClusterClient& cluster, DriveThreads& threads);

 private:
  Task<Result<proto::InventorySlots::Response>> inventory_slots(proto::InventorySlots::Request request,
                                                                CallContext& context);

  ClusterClient& cluster_;
  DriveThreads& threads_;
  RpcService service_;
};

}  // namespace dcfs::storage
