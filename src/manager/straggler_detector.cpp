#include "manager/straggler_detector.h"

#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

constexpr Duration kWarmUpTime = 1s;
constexpr Duration kCheckInterval = 250ms;
// A straggler has done much less than the mean, has much more left, and would need a while for it.
constexpr double kMaxProgressRatio = 0.75;
constexpr double kMinBacklogRatio = 1.5;
constexpr Duration kMinRemainingTime = 500ms;
// A smaller deficit is the usual difference between workers whose windows are in flight, unless no task ends any more.
constexpr double kMinDeficitTaskCount = 3;
constexpr Duration kStallTime = 1s;
// The new destination may be a straggler too.
constexpr int kMaxMoveCount = 3;
// Another worker repeats a started task sooner than a worker this slow finishes it.
constexpr double kMaxProgressRatioForRestart = 0.33;

}  // namespace

void StragglerDetector::add_task(GroupId group, ServerId worker, int64_t cost, uint64_t priority) {
  if (tasks_.empty()) {
    workers_.clear();
    move_counts_.clear();
    start_time_ = last_completion_time_ = get_time();
    cost_sum_ = squared_cost_sum_ = 0;
    next_check_time_ = start_time_ + kWarmUpTime;
  }
  remove_task(group, false);
  tasks_[group] = {worker, cost, priority};
  workers_[worker].queue.emplace(priority, group);
  workers_[worker].remaining_cost += cost;
  cost_sum_ += static_cast<double>(cost);
  squared_cost_sum_ += static_cast<double>(cost) * static_cast<double>(cost);
}

void StragglerDetector::remove_task(GroupId group, bool is_completed) {
  const auto node = tasks_.extract(group);
  if (node.empty()) return;
  const QueuedTask& task = node.mapped();
  Worker& worker = workers_.at(task.worker);
  worker.queue.erase({task.priority, group});
  worker.remaining_cost -= task.cost;
  if (!is_completed) return;
  worker.completed_cost += task.cost;
  last_completion_time_ = get_time();
}

std::vector<GroupId> StragglerDetector::select_tasks_to_move(const std::function<bool(GroupId)>& has_started) {
  const TimePoint now = get_time();
  if (now < get_next_deadline()) return {};
  next_check_time_ = now + kCheckInterval;
  double mean_remaining = 0;
  double mean_completed = 0;
  for (const auto& [id, worker] : workers_) {
    mean_remaining += static_cast<double>(worker.remaining_cost) / workers_.size();
    mean_completed += static_cast<double>(worker.completed_cost) / workers_.size();
  }
  if (mean_completed == 0) return {};
  const bool has_stalled = now > last_completion_time_ + kStallTime && mean_remaining < mean_completed;
  // Each task is weighted by its cost, so that those of empty groups do not count.
  const double min_deficit = has_stalled ? 0 : kMinDeficitTaskCount * squared_cost_sum_ / cost_sum_;

  std::vector<GroupId> groups;
  for (const auto& [id, worker] : workers_) {
    if (worker.completed_cost > std::min(kMaxProgressRatio * mean_completed, mean_completed - min_deficit)) continue;
    const double short_backlog = worker.completed_cost * to_seconds(kMinRemainingTime) / to_seconds(now - start_time_);
    if (worker.remaining_cost <= std::max(kMinBacklogRatio * mean_remaining, short_backlog)) continue;
    // It keeps what it can finish at its own rate while the others finish theirs.
    const double kept_cost = mean_remaining * worker.completed_cost / mean_completed;
    const bool may_restart = worker.completed_cost < kMaxProgressRatioForRestart * mean_completed;
    int64_t remaining_cost = worker.remaining_cost;
    for (const auto& [priority, group] : worker.queue) {
      const int64_t cost = tasks_.at(group).cost;
      // Rounding to the nearest task lets the last one move too.
      const int64_t rounded_cost = remaining_cost - cost / 2;
      if (rounded_cost < kept_cost) break;
      if ((has_started(group) && !may_restart) || move_counts_[group] == kMaxMoveCount) continue;
      ++move_counts_[group];
      groups.push_back(group);
      remaining_cost -= cost;
    }
  }
  return groups;
}

}  // namespace dcfs::manager
