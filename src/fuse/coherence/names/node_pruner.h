#pragma once

#include "fuse/coherence/names/kernel_ownerships.h"

namespace dcfs::fuse {

// Makes the kernel evict unused nodes while the mount's records of its nodes exceed their share of the memory limit.
// Kernels before 6.18 ignore that.
class NodePruner {
 public:
  NodePruner(KernelNotifier& notifier, const KernelOwnerships& ownerships)
      : notifier_(notifier), ownerships_(ownerships) {}

  void set_memory_limit(uint64_t memory_limit);
  // Call it for each reference that the kernel gets.
  void record_reference();

 private:
  KernelNotifier& notifier_;
  const KernelOwnerships& ownerships_;
  size_t max_node_count_ = std::numeric_limits<size_t>::max();
  size_t new_reference_count_ = 0;  // Above the limit, since the last notification.
  size_t cursor_ = 0;
  TaskScope notifications_;
};

}  // namespace dcfs::fuse
