#pragma once

#include <vector>

#include "storage/pieces/inventory_client.h"
#include "storage/rebuild/stripe_fetch.h"

namespace dcfs::storage {

using HolderMask = uint64_t;  // Bit i stands for TaskPlan::holders[i].
inline constexpr int kMaxHolderCount = 64;

// One drive's copy of one slot: a source of a task, a destination, or both.
struct Holder {
  uint32_t slot = 0;
  DriveId drive = 0;
  bool is_reconciled = false;
  bool is_spare = false;
  bool is_slow = false;
  Result<Inventory> summary = Inventory();  // The usage and the digests right after the seal.
};

// A stripe that some destination lacks.
struct StripeJob {
  StripeId stripe = 0;
  StripeLayout layout;
  HolderMask sources = 0;
  HolderMask destinations = 0;
  HolderMask damaged_sources = 0;  // They have a piece that is known to be corrupt.
};

struct TaskPlan {
  std::vector<Holder> holders;  // The task's destinations come first, in their order.
  std::vector<StripeJob> jobs;
};

// Returns the task's destinations, and then its other sources.
std::vector<Holder> list_holders(const proto::GroupTask& task);
// Seals the group on the task's drives, and finds what its destinations lack. Every stripe that is committed or can
// still commit is covered: it has all of its pieces on members, each acknowledged before that member's seal.
Task<Result<TaskPlan>> plan_task(InventoryClient& inventories, const proto::GroupTask& task);
// Removes the jobs whose stripe a reconciled member lacks and its shard declares garbage. Otherwise a server that has
// missed the deletion of short stripes would have them all restored.
Task<> remove_garbage_jobs(ClusterClient& cluster, TaskPlan& plan);

InventoryQuery make_inventory_query(const proto::GroupTask& task, const Holder& holder,
                                    proto::InventorySlots::Kind kind);
// Its `target_indexes` are in the order of the bits of `job.destinations`.
FetchRequest make_fetch_request(const proto::GroupTask& task, const TaskPlan& plan, const StripeJob& job);

}  // namespace dcfs::storage
