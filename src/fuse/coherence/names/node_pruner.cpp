#include "fuse/coherence/names/node_pruner.h"

namespace dcfs::fuse {
namespace {

// Of a node's entries in all tables and in the restart log.
constexpr uint64_t kBytesPerNode = 1536;
constexpr uint64_t kMemoryLimitDivisor = 4;
constexpr size_t kMinReferencesPerNotification = 128;
// More than one, because the kernel keeps those that are in use.
constexpr size_t kCandidatesPerReference = 4;

}  // namespace

void NodePruner::set_memory_limit(uint64_t memory_limit) {
  max_node_count_ = memory_limit / kMemoryLimitDivisor / kBytesPerNode;
}

void NodePruner::record_reference() {
  if (ownerships_.get_node_count() <= max_node_count_) return;
  if (++new_reference_count_ < kMinReferencesPerNotification || notifications_.get_task_count() > 0) return;
  const size_t count = kCandidatesPerReference * std::exchange(new_reference_count_, 0);
  notifications_.spawn(notifier_.evict_unused_nodes(ownerships_.list_next_nodes(cursor_, count)));
}

}  // namespace dcfs::fuse
