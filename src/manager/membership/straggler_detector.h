#pragma once

#include <map>
#include <optional>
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
  // Notes that the task has started to transfer stripes.
  void observe_progress(GroupId group, uint64_t completed_stripe_count, uint64_t stripe_count);

  // Returns the last-queued tasks of the stragglers. A task that has started stays, unless its worker has stalled. No
  // group is returned more than three times in one rebuild, or within `report_delay` of add_task().
  std::vector<GroupId> select_tasks_to_move(Duration report_delay);
  TimePoint get_next_deadline() const { return tasks_.empty() ? TimePoint::max() : next_check_time_; }

 private:
  struct QueuedTask {
    ServerId worker = 0;
    int64_t cost = 0;
    uint64_t priority = 0;
    TimePoint send_time;
    bool has_started = false;
    int64_t completed_cost = 0;
    int64_t stripe_cost = 0;
  };
  struct Worker {
    std::set<std::pair<uint64_t, GroupId>> queue;  // By priority.
    int64_t remaining_cost = 0;
    int64_t completed_cost = 0;  // Including the completed parts of running tasks.
    TimePoint first_send_time;
    std::optional<TimePoint> first_transfer_time;
    TimePoint last_removal_time;
  };

  // Returns the cost that the workers have completed per second in which they had tasks.
  double compute_mean_rate() const;
  // True if the worker's transfers have reached only a small fraction of `mean_rate`, even counting those in flight.
  bool has_stalled(const Worker& worker, double mean_rate, Duration report_delay) const;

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
