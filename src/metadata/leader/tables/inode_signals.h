#pragma once

#include <memory>
#include <unordered_map>

#include "common/ids.h"
#include "runtime/async/synchronization.h"

namespace dcfs::metadata {

// A condition variable for each inode, notified when a lease or a lock on it is released.
class InodeSignals {
 public:
  Task<> wait_until(InodeId inode_id, TimePoint deadline) {
    std::shared_ptr<Condition>& slot = conditions_[inode_id];
    if (!slot) slot = std::make_shared<Condition>();
    const std::shared_ptr<Condition> condition = slot;
    co_await condition->wait_until(deadline);
  }

  void notify(InodeId inode_id) {
    if (const auto entry = conditions_.extract(inode_id)) entry.mapped()->notify_all();
  }

 private:
  std::unordered_map<InodeId, std::shared_ptr<Condition>> conditions_;
};

}  // namespace dcfs::metadata
