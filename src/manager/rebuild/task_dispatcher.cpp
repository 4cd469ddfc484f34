#include "manager/rebuild/task_dispatcher.h"

#include <algorithm>

#include "common/timeouts.h"
#include "proto/rebuild.pb.h"

namespace dcfs::manager {
namespace {

constexpr size_t kMaxTasksPerCall = 1024;
constexpr Duration kCallRetryDelay = 100ms;
constexpr int kMaxCallAttemptCount = 3;
constexpr Duration kSuspensionRefreshInterval = 2s;  // A suspension lapses after 5 s.
constexpr int kRefreshesPerResend = 15;
// Spreads the handshakes of the leader, and those of the workers: 1,000 take 3 s.
constexpr Duration kPreparationInterval = 3ms;

}  // namespace

TaskDispatcher::TaskDispatcher(RpcEndpoint& endpoint, const ClusterMap& map, FailureHandler failure_handler)
    : router_(endpoint, map), failure_handler_(std::move(failure_handler)) {
  scope_.spawn(refresh_workers());
}

void TaskDispatcher::put_task(ServerId worker, proto::GroupTask task, uint64_t priority) {
  const GroupId group = task.group_id();
  count_urgent_task(task, 1);
  remove_task(group);
  entries_[group] = {worker, std::move(task), priority};
  workers_[worker].groups.insert(group);
  workers_[worker].unsent_groups.insert(group);
  schedule_call(worker);
  task_added_.notify_all();
}

void TaskDispatcher::remove_task(GroupId group) {
  const auto position = entries_.find(group);
  if (position == entries_.end()) return;
  Worker& worker = workers_.at(position->second.worker);
  worker.groups.erase(group);
  worker.unsent_groups.erase(group);
  count_urgent_task(position->second.task, -1);
  entries_.erase(position);
}

void TaskDispatcher::prepare_worker(ServerId worker, const std::set<ServerId>& sources) {
  unsent_sources_[worker].insert(sources.begin(), sources.end());
  if (!std::exchange(is_sending_preparations_, true)) scope_.spawn(send_preparations());
}

Task<> TaskDispatcher::send_preparations() {
  while (!unsent_sources_.empty()) {
    const auto node = unsent_sources_.extract(unsent_sources_.begin());
    proto::PrepareRebuild::Request request;
    request.mutable_source_server_ids()->Assign(node.mapped().begin(), node.mapped().end());
    scope_.spawn([this, worker = node.key(), request = std::move(request)]() -> Task<> {
      // Without the hint, the worker's tasks open their connections.
      std::ignore = co_await router_.call<proto::PrepareRebuild>(worker, request, timeouts::kPeerCallTimeout);
    });
    co_await sleep_for(kPreparationInterval);
  }
  is_sending_preparations_ = false;
}

void TaskDispatcher::count_urgent_task(const proto::GroupTask& task, int increment) {
  if (task.traffic_class() != static_cast<uint32_t>(TrafficClass::kUrgentRebuild)) return;
  const bool was_suspended = urgent_task_count_ > 0;
  urgent_task_count_ += increment;
  if (was_suspended == (urgent_task_count_ > 0)) return;
  for (const auto& [id, worker] : workers_) {
    if (!worker.groups.empty()) schedule_call(id);
  }
}

void TaskDispatcher::schedule_call(ServerId worker) {
  Worker& entry = workers_.at(worker);
  entry.is_call_due = true;
  if (!std::exchange(entry.is_sending, true)) scope_.spawn(send_tasks(worker));
}

Task<> TaskDispatcher::send_tasks(ServerId worker) {
  Worker& entry = workers_.at(worker);
  while (std::exchange(entry.is_call_due, false) || !entry.unsent_groups.empty()) {
    const proto::StartGroupTasks::Request request = take_batch(entry);
    Status status;
    for (int attempt = 0; attempt < kMaxCallAttemptCount; ++attempt) {
      status =
          (co_await router_.call<proto::StartGroupTasks>(worker, request, timeouts::kPeerCallTimeout)).get_status();
      if (status.is_ok()) break;
      co_await sleep_for(kCallRetryDelay);
    }
    if (!status.is_ok()) report_failure(request, status.add_context(fmt::format("starting it on server {}", worker)));
  }
  entry.is_sending = false;
}

proto::StartGroupTasks::Request TaskDispatcher::take_batch(Worker& worker) {
  std::vector<const Entry*> batch;
  batch.reserve(worker.unsent_groups.size());
  for (const GroupId group : worker.unsent_groups) batch.push_back(&entries_.at(group));
  std::ranges::sort(batch, {}, [](const Entry* entry) {
    return std::tuple(entry->task.traffic_class(), ~entry->priority, entry->task.group_id());
  });
  batch.resize(std::min(batch.size(), kMaxTasksPerCall));

  proto::StartGroupTasks::Request request;
  request.set_suspend_gentle_tasks(urgent_task_count_ > 0);
  for (const Entry* entry : batch) {
    *request.add_tasks() = entry->task;
    worker.unsent_groups.erase(entry->task.group_id());
  }
  return request;
}

void TaskDispatcher::report_failure(const proto::StartGroupTasks::Request& request, const Status& status) {
  for (const proto::GroupTask& task : request.tasks()) {
    proto::GroupTaskResult result;
    result.set_group_id(task.group_id());
    result.set_group_version(task.group_version());
    result.set_task_id(task.task_id());
    result.set_failure(status.to_string());
    failure_handler_(std::move(result));
  }
}

// Resending is only a safeguard: a worker keeps a delivered task until it restarts, which outdates the task.
Task<> TaskDispatcher::refresh_workers() {
  for (int round = 1;; ++round) {
    while (entries_.empty()) {
      round = 1;
      co_await task_added_.wait();
    }
    co_await sleep_for(kSuspensionRefreshInterval);
    for (auto& [id, worker] : workers_) {
      if (round % kRefreshesPerResend == 0) worker.unsent_groups = worker.groups;
      if (!worker.unsent_groups.empty() || (urgent_task_count_ > 0 && !worker.groups.empty())) schedule_call(id);
    }
  }
}

}  // namespace dcfs::manager
