#pragma once

#include <map>

#include "manager/state/cluster_view.h"

namespace dcfs::manager {

// Tells whether the count of unavailable stripes is outdated. Tasks and searches for stripes without a piece produce
// that count, and a drive that has returned since then can have the missing pieces.
class RecountTracker {
 public:
  explicit RecountTracker(ClusterView view) : view_(view) {}

  // Call it when a search for stripes without a piece has ended for `group`.
  void record_search(GroupId group);
  // True if some group with unavailable stripes awaits a task or a search that can find their pieces.
  bool is_recount_pending() const;

 private:
  // Returns the epoch of the latest change of a reachable drive of `group`.
  uint64_t get_last_drive_epoch(GroupId group) const;
  bool awaits_task(GroupId group) const;

  const ClusterView view_;
  std::map<GroupId, uint64_t> search_epochs_;  // Of the last search that followed the group's due task.
};

}  // namespace dcfs::manager
