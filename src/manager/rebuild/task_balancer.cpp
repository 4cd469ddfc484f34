#include "manager/rebuild/task_balancer.h"

#include <algorithm>
#include <cmath>

#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

constexpr Duration kWarmUpTime = 1s;
constexpr Duration kBalanceInterval = 250ms;
// A rate is the mean over this time, or over this many stripes if they take longer.
constexpr double kMinRateHorizonSeconds = 2;
constexpr double kRateHorizonStripeCount = 16;
// The stripes of a window end together, so a worker's progress is uncertain by this many.
constexpr double kStripesInFlight = 4;
// A worker is late if it would finish this long after the time at which all could: a fraction of that, plus the time
// that a move or an assignment needs to take effect.
constexpr double kLateFraction = 0.1;
constexpr double kLateSeconds = 0.5;
// The new worker may be slow too.
constexpr int kMaxMovesPerGroup = 3;
// Below this fraction of the mean rate, a worker takes no further work.
constexpr double kSlowRateRatio = 0.5;
// Such a worker also gives up a started task, if that saves this multiple of the time to repeat its completed stripes.
constexpr double kRestartGainFactor = 2;
// Their decoded pieces nearly fill the worker's link: each is 1 byte for the 4.5 that its assistant receives.
constexpr size_t kAssistantsPerWorker = 4;

}  // namespace

void TaskBalancer::add_task(GroupId group, ServerId worker_id, int64_t cost, uint64_t priority) {
  remove_task(group, false);
  if (workers_.empty()) next_check_time_ = get_time() + kWarmUpTime;
  tasks_[group] = {worker_id, static_cast<double>(cost), priority, get_time()};
  Worker& worker = workers_[worker_id];
  advance_worker(worker);
  worker.queue.emplace(priority, group);
  worker.remaining_cost += static_cast<double>(cost);
}

void TaskBalancer::remove_task(GroupId group, bool is_completed) {
  const auto node = tasks_.extract(group);
  if (node.empty()) return;
  const QueuedTask& task = node.mapped();
  Worker& worker = workers_.at(task.worker);
  advance_worker(worker);
  worker.queue.erase({task.priority, group});
  worker.remaining_cost = worker.queue.empty() ? 0 : worker.remaining_cost - (task.cost - task.completed_cost);
  if (worker.queue.empty()) worker.assistants.clear();
  if (!is_completed) return;
  worker.recent_cost += task.cost - task.completed_cost;
  if (task.has_started || sampled_stripe_count_ > 0) return;
  sampled_cost_ = task.cost;
  sampled_stripe_count_ = 1;
}

void TaskBalancer::observe_progress(GroupId group, uint64_t completed_stripe_count, uint64_t stripe_count) {
  const auto position = tasks_.find(group);
  if (position == tasks_.end() || stripe_count == 0) return;
  QueuedTask& task = position->second;
  if (!std::exchange(task.has_started, true)) {
    sampled_cost_ += task.cost;
    sampled_stripe_count_ += static_cast<double>(stripe_count);
  }
  const double completed_cost = task.cost * std::min(1.0, static_cast<double>(completed_stripe_count) / stripe_count);
  const double increase = std::max(0.0, completed_cost - task.completed_cost);
  task.completed_cost += increase;
  Worker& worker = workers_.at(task.worker);
  worker.recent_cost += increase;
  worker.remaining_cost -= increase;
}

void TaskBalancer::restart_measurement() {
  for (auto& [id, worker] : workers_) worker = {std::move(worker.queue), worker.remaining_cost, 0, 0, get_time()};
  mean_rate_ = 0;
  next_check_time_ = get_time() + kWarmUpTime;
}

std::vector<ServerId> TaskBalancer::list_assistants(ServerId worker) const {
  const auto position = workers_.find(worker);
  return position == workers_.end() ? std::vector<ServerId>() : position->second.assistants;
}

void TaskBalancer::advance_worker(Worker& worker) const {
  const double seconds = to_seconds(get_time() - std::exchange(worker.update_time, get_time()));
  if (worker.queue.empty()) return;
  if (mean_rate_ > 0) {
    const double horizon = std::max(kMinRateHorizonSeconds, kRateHorizonStripeCount * get_stripe_cost() / mean_rate_);
    worker.recent_cost *= std::exp(-seconds / horizon);
    worker.recent_seconds *= std::exp(-seconds / horizon);
  }
  worker.recent_seconds += seconds;
}

double TaskBalancer::get_stripe_cost() const { return sampled_cost_ / sampled_stripe_count_; }

// Near the end, an idle assistant costs nothing, so a worker does not get the benefit of the doubt.
double TaskBalancer::get_late_seconds(double target_seconds) const {
  const double uncertainty_seconds = std::min(target_seconds, kStripesInFlight / 2 * get_stripe_cost() / mean_rate_);
  return (1 + kLateFraction) * target_seconds + kLateSeconds + uncertainty_seconds;
}

// A worker has the mean rate unless the stripes in flight cannot explain the difference.
double TaskBalancer::estimate_rate(const Worker& worker) const {
  const double deviation = worker.recent_cost - mean_rate_ * worker.recent_seconds;
  if (worker.recent_seconds == 0 || std::abs(deviation) <= kStripesInFlight * get_stripe_cost()) return mean_rate_;
  return (worker.recent_cost + get_stripe_cost() / 2) / worker.recent_seconds;
}

TaskBalancer::Moves TaskBalancer::balance_tasks(const Options& options) {
  next_check_time_ = get_time() + kBalanceInterval;
  double recent_cost = 0;
  double recent_seconds = 0;
  double remaining_cost = 0;
  for (auto& [id, worker] : workers_) {
    advance_worker(worker);
    recent_cost += worker.recent_cost;
    recent_seconds += worker.recent_seconds;
    remaining_cost += worker.remaining_cost;
  }
  if (recent_cost <= 0 || recent_seconds == 0) return {};
  mean_rate_ = recent_cost / recent_seconds;

  Forecasts forecasts;
  double total_rate = 0;
  for (const ServerId id : options.up_servers) {
    const Worker& worker = workers_[id];
    const double rate = estimate_rate(worker);
    forecasts[id] = {rate, worker.remaining_cost / rate};
    total_rate += rate;
  }
  const double target_seconds = remaining_cost / total_rate;

  Moves moves;
  for (auto& [id, forecast] : forecasts) {
    if (forecast.seconds > target_seconds || forecast.rate < kSlowRateRatio * mean_rate_) moves.busy_servers.insert(id);
    select_moves(workers_.at(id), target_seconds, options, forecast, moves.groups);
  }
  if (options.allows_assistants) assign_assistants(forecasts, target_seconds);
  return moves;
}

void TaskBalancer::select_moves(const Worker& worker, double target_seconds, const Options& options, Forecast& forecast,
                                std::vector<GroupId>& groups) {
  // The next worker can get assistants for the task.
  const double next_rate = mean_rate_ * (options.allows_assistants ? kAssistantsPerWorker : 1);
  for (const auto& [priority, group] : worker.queue) {
    const double delay_seconds = forecast.seconds - get_late_seconds(target_seconds);
    if (delay_seconds <= 0) return;
    QueuedTask& task = tasks_.at(group);
    const double lost_cost = task.has_started ? task.completed_cost + get_stripe_cost() : 0;
    if (delay_seconds <= task.cost / next_rate + kRestartGainFactor * lost_cost / mean_rate_ ||
        (task.has_started && forecast.rate >= kSlowRateRatio * mean_rate_) ||
        get_time() < task.move_delay_start + options.report_delay || move_counts_[group] == kMaxMovesPerGroup) {
      continue;
    }
    task.move_delay_start = get_time();
    groups.push_back(group);
    forecast.seconds -= (task.cost - task.completed_cost) / forecast.rate;
  }
}

// A worker that is slow even with its assistants keeps them.
void TaskBalancer::assign_assistants(const Forecasts& forecasts, double target_seconds) {
  std::set<ServerId> assistants;
  for (auto& [id, worker] : workers_) {
    const auto forecast = forecasts.find(id);
    if (forecast == forecasts.end() ||
        (forecast->second.seconds < target_seconds && forecast->second.rate >= mean_rate_))
      worker.assistants.clear();
    std::erase_if(worker.assistants, [&](ServerId assistant) { return !forecasts.contains(assistant); });
    assistants.insert(worker.assistants.begin(), worker.assistants.end());
  }
  std::vector<std::pair<double, ServerId>> late_workers;
  std::vector<std::pair<double, ServerId>> candidates;
  for (const auto& [id, forecast] : forecasts) {
    if (forecast.seconds > get_late_seconds(target_seconds)) {
      late_workers.emplace_back(forecast.seconds, id);
    } else if (forecast.seconds <= target_seconds && forecast.rate >= kSlowRateRatio * mean_rate_ &&
               !assistants.contains(id) && workers_.at(id).assistants.empty()) {
      candidates.emplace_back(forecast.seconds, id);
    }
  }
  std::ranges::sort(late_workers, std::greater{});
  std::ranges::sort(candidates, std::greater{});
  for (const auto& [seconds, id] : late_workers) {
    std::vector<ServerId>& assigned = workers_.at(id).assistants;
    for (; assigned.size() < kAssistantsPerWorker && !candidates.empty(); candidates.pop_back())
      assigned.push_back(candidates.back().second);
  }
}

}  // namespace dcfs::manager
