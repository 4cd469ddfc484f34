#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "common/ids.h"
#include "common/units.h"

namespace dcfs::manager {

// Finds the workers that would finish their share of a rebuild long after the others, and the tasks to take from them.
class StragglerDetector {
 public:
  // Tasks of higher `priority` run first. Replaces the group's earlier task.
  void add_task(GroupId group, ServerId worker, int64_t cost, uint64_t priority);
  void remove_task(GroupId group, bool is_completed);

  // Returns the last-queued tasks of the stragglers. Those for which `has_started` holds are taken only from a very
  // slow worker. No group is returned more than three times in one rebuild.
  std::vector<GroupId> select_tasks_to_move(const std::function<bool(GroupId)>& has_started);
  TimePoint get_next_deadline() const { return tasks_.empty() ? TimePoint::max() : next_check_time_; }

 private:
  struct QueuedTask {
    ServerId worker = 0;
    int64_t cost = 0;
    uint64_t priority = 0;
  };
  struct Worker {
    std::set<std::pair<uint64_t, GroupId>> queue;  // By priority.
    int64_t remaining_cost = 0;
    int64_t completed_cost = 0;
  };

  std::map<GroupId, QueuedTask> tasks_;
  std::map<ServerId, Worker> workers_;
  std::map<GroupId, int> move_counts_;
  double cost_sum_ = 0;  // Of all tasks since `start_time_`, like `squared_cost_sum_`.
  double squared_cost_sum_ = 0;
  TimePoint start_time_;
  TimePoint last_completion_time_;
  TimePoint next_check_time_;
};

}  // namespace dcfs::manager
