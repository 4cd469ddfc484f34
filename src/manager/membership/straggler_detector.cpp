#include "manager/membership/straggler_detector.h"

#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

constexpr Duration kWarmUpTime = 1s;
constexpr Duration kCheckInterval = 250ms;
// A straggler has done less than the mean, has more left, and would need a while for it.
constexpr double kMaxProgressRatio = 0.85;
constexpr double kMinBacklogRatio = 1.25;
constexpr Duration kMinRemainingTime = 500ms;
// A smaller deficit is the usual difference between workers whose windows are in flight, unless no task ends any more.
constexpr double kMinDeficitTaskCount = 3;
constexpr Duration kStallTime = 1s;
// The new destination may be a straggler too.
constexpr int kMaxMoveCount = 3;
// Below this fraction of the mean rate, a worker counts as stalled. Repeating its started tasks then costs less than
// an eighth of the wait for them.
constexpr double kStalledRateRatio = 0.125;
constexpr int64_t kMinStripesInFlight = 4;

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
  tasks_[group] = {worker, cost, priority, get_time()};
  if (!workers_.contains(worker)) workers_[worker].first_send_time = get_time();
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
  worker.remaining_cost -= task.cost - task.completed_cost;
  worker.last_removal_time = get_time();
  if (!is_completed) return;
  worker.completed_cost += task.cost - task.completed_cost;
  last_completion_time_ = get_time();
}

void StragglerDetector::observe_progress(GroupId group, uint64_t completed_stripe_count, uint64_t stripe_count) {
  const auto position = tasks_.find(group);
  if (position == tasks_.end() || stripe_count == 0) return;
  QueuedTask& task = position->second;
  Worker& worker = workers_.at(task.worker);
  worker.first_transfer_time = worker.first_transfer_time.value_or(get_time());
  task.has_started = true;
  task.stripe_cost = static_cast<int64_t>(task.cost / stripe_count);
  const auto completed_cost = static_cast<int64_t>(task.stripe_cost * std::min(completed_stripe_count, stripe_count));
  const int64_t increase = completed_cost - std::exchange(task.completed_cost, completed_cost);
  worker.completed_cost += increase;
  worker.remaining_cost -= increase;
}

double StragglerDetector::compute_mean_rate() const {
  double completed_cost = 0;
  Duration busy_time{};
  for (const auto& [id, worker] : workers_) {
    completed_cost += static_cast<double>(worker.completed_cost);
    busy_time += (worker.queue.empty() ? worker.last_removal_time : get_time()) - worker.first_send_time;
  }
  return busy_time > 0s ? completed_cost / to_seconds(busy_time) : 0;
}

bool StragglerDetector::has_stalled(const Worker& worker, double mean_rate, Duration report_delay) const {
  if (!worker.first_transfer_time) return false;
  int64_t stripe_cost = 0;
  for (const auto& [priority, group] : worker.queue) stripe_cost = std::max(stripe_cost, tasks_.at(group).stripe_cost);
  return static_cast<double>(worker.completed_cost + kMinStripesInFlight * stripe_cost) <
         kStalledRateRatio * mean_rate * to_seconds(get_time() - report_delay / 2 - *worker.first_transfer_time);
}

std::vector<GroupId> StragglerDetector::select_tasks_to_move(Duration report_delay) {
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
  const bool is_at_tail = now > last_completion_time_ + kStallTime && mean_remaining < mean_completed;
  // Each task is weighted by its cost, so that those of empty groups do not count.
  const double min_deficit = is_at_tail ? 0 : kMinDeficitTaskCount * squared_cost_sum_ / cost_sum_;
  const double mean_rate = compute_mean_rate();

  std::vector<GroupId> groups;
  for (const auto& [id, worker] : workers_) {
    if (worker.completed_cost > std::min(kMaxProgressRatio * mean_completed, mean_completed - min_deficit)) continue;
    const double short_backlog = worker.completed_cost * to_seconds(kMinRemainingTime) / to_seconds(now - start_time_);
    if (worker.remaining_cost <= std::max(kMinBacklogRatio * mean_remaining, short_backlog)) continue;
    // It keeps what it can finish at its own rate while the others finish theirs.
    const double kept_cost = mean_remaining * worker.completed_cost / mean_completed;
    const bool may_restart = has_stalled(worker, mean_rate, report_delay);
    int64_t remaining_cost = worker.remaining_cost;
    for (const auto& [priority, group] : worker.queue) {
      const QueuedTask& task = tasks_.at(group);
      const int64_t cost = task.cost - task.completed_cost;
      // Rounding to the nearest task lets the last one move too.
      const int64_t rounded_cost = remaining_cost - cost / 2;
      if (rounded_cost < kept_cost) break;
      if ((task.has_started && !may_restart) || now < task.send_time + report_delay ||
          move_counts_[group] == kMaxMoveCount)
        continue;
      ++move_counts_[group];
      groups.push_back(group);
      remaining_cost -= cost;
    }
  }
  return groups;
}

}  // namespace dcfs::manager
