#include "storage/rebuild/group_task_worker.h"

#include <functional>

#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs::storage {
namespace {

constexpr Duration kSuspensionTerm = 5s;
constexpr Duration kReportTimeout = 3s;
constexpr int kMaxResultsPerReport = 1024;

// Far more tasks run than transfer at a time, so that seals and inventories stay ahead of the data. A more urgent
// class has a higher limit, and so finds space whatever the others do.
size_t get_running_task_limit(uint32_t traffic_class) {
  constexpr size_t kRunningTasksPerClass = 64;
  return kRunningTasksPerClass * (kTrafficClassCount - traffic_class);
}

Status validate_task(const proto::GroupTask& task) {
  if (task.traffic_class() < static_cast<uint32_t>(TrafficClass::kUrgentRebuild) ||
      task.traffic_class() >= kTrafficClassCount) {
    return make_error(ErrorCode::kInvalidArgument, "traffic_class {} is not a background class", task.traffic_class());
  }
  // A destination that is also a source counts once.
  if (task.destinations().empty() || std::max(task.destinations_size(), task.sources_size()) > kMaxHolderCount ||
      std::ssize(list_holders(task)) > kMaxHolderCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} destinations and {} sources: expected 1 or more, and at most {} distinct ones in all",
                      task.destinations_size(), task.sources_size(), kMaxHolderCount);
  }
  std::set<uint32_t> destination_slots;
  for (const auto& destination : task.destinations()) {
    if (destination.slot() >= kMaxGroupWidth || !destination_slots.insert(destination.slot()).second) {
      return make_error(ErrorCode::kInvalidArgument, "destination slot {} is out of range or repeated",
                        destination.slot());
    }
  }
  for (const auto& source : task.sources()) {
    if (source.slot() >= kMaxGroupWidth) {
      return make_error(ErrorCode::kInvalidArgument, "source slot {} is out of range", source.slot());
    }
  }
  return {};
}

}  // namespace

GroupTaskWorker::GroupTaskWorker(ClusterClient& cluster, DriveThreads& threads)
    : cluster_(cluster), threads_(threads), service_(cluster.get_endpoint()) {
  service_.add_method<proto::StartGroupTasks>(Role::kServer,
                                              std::bind_front(&GroupTaskWorker::start_group_tasks, this));
  scope_.spawn(remove_ended_tasks());
  scope_.spawn(report_results());
}

std::vector<proto::TaskProgress> GroupTaskWorker::list_started_tasks() const {
  std::vector<proto::TaskProgress> tasks;
  for (const GroupId group : running_groups_) {
    const Entry& entry = entries_.at(group);
    if (entry.control->stripe_count == 0) continue;
    proto::TaskProgress& progress = tasks.emplace_back();
    progress.set_group_id(group);
    progress.set_task_id(entry.task.task_id());
    progress.set_stripe_count(entry.control->stripe_count);
    progress.set_completed_stripe_count(entry.control->completed_stripe_count);
  }
  return tasks;
}

GroupTaskWorker::QueueKey GroupTaskWorker::get_queue_key(const Entry& entry) {
  return {entry.task.traffic_class(), entry.sequence, entry.task.group_id()};
}

Task<Result<proto::StartGroupTasks::Response>> GroupTaskWorker::start_group_tasks(
    proto::StartGroupTasks::Request request, CallContext& /*context*/) {
  for (const proto::GroupTask& task : request.tasks()) {
    DCFS_CO_RETURN_IF_ERROR(validate_task(task).add_context(fmt::format("task for group {}", task.group_id())));
  }
  for (const proto::GroupTask& task : request.tasks()) add_task(task);
  const TimePoint deadline = request.suspend_gentle_tasks() ? get_time() + kSuspensionTerm : TimePoint::min();
  for (ThreadBound<DriveThread>& member : threads_.members) {
    member.send([deadline](DriveThread& thread) { thread.scheduler.suspend_gentle_transfers(deadline); });
  }
  start_queued_tasks();
  co_return proto::StartGroupTasks::Response();
}

void GroupTaskWorker::add_task(const proto::GroupTask& task) {
  const GroupId group = task.group_id();
  if (get_group_version(cluster_.get_map(), group) > task.group_version()) return;
  if (const auto position = entries_.find(group); position != entries_.end()) {
    Entry& entry = position->second;
    if (entry.task.group_version() > task.group_version()) return;
    if (entry.task.group_version() == task.group_version() && entry.task.task_id() == task.task_id()) {
      const bool is_queued = queue_.erase(get_queue_key(entry)) > 0;
      entry.task.set_traffic_class(task.traffic_class());
      entry.control->traffic_class = static_cast<TrafficClass>(task.traffic_class());
      if (is_queued) queue_.insert(get_queue_key(entry));
      // The leader that acknowledged the result may have been replaced before it acted on it.
      if (entry.result) unreported_groups_.insert(group);
      result_added_.notify_all();
      return;
    }
    remove_task(group);
  }
  Entry& entry = entries_[group];
  entry.task = task;
  entry.control->traffic_class = static_cast<TrafficClass>(task.traffic_class());
  entry.sequence = next_sequence_++;
  queue_.insert(get_queue_key(entry));
  task_added_.notify_all();
}

void GroupTaskWorker::remove_task(GroupId group) {
  queue_.erase(get_queue_key(entries_.at(group)));
  running_groups_.erase(group);
  unreported_groups_.erase(group);
  entries_.erase(group);
}

void GroupTaskWorker::start_queued_tasks() {
  while (!queue_.empty()) {
    const auto [traffic_class, sequence, group] = *queue_.begin();
    if (running_groups_.size() >= get_running_task_limit(traffic_class)) return;
    queue_.erase(queue_.begin());
    running_groups_.insert(group);
    Entry& entry = entries_.at(group);
    entry.scope.spawn(run_task(entry));
  }
}

Task<> GroupTaskWorker::run_task(Entry& entry) {
  ThreadBound<DriveThread>& owner = threads_.find_owner(cluster_.get_map(), entry.task.destinations(0).drive_id());
  entry.result = co_await owner.call(
      [task = entry.task, control = entry.control](DriveThread& thread) -> Task<proto::GroupTaskResult> {
        GroupTaskRun run(thread.task_environment, task, *control);
        co_return co_await run.run_task();
      });
  const GroupId group = entry.task.group_id();
  if (!entry.result->failure().empty())
    DCFS_LOG_INFO("the task for group {} failed: {}", group, entry.result->failure());
  running_groups_.erase(group);
  unreported_groups_.insert(group);
  result_added_.notify_all();
  start_queued_tasks();
}

Task<> GroupTaskWorker::remove_ended_tasks() {
  const ClusterMap& map = cluster_.get_map();
  while (true) {
    const uint64_t scanned_epoch = map.get_epoch();
    if (entries_.empty()) {
      co_await task_added_.wait();
    } else {
      co_await cluster_.wait_for_epoch(scanned_epoch + 1, get_time() + timeouts::kLongCallTimeout);
    }
    map.get_groups().visit_changes(scanned_epoch, [&](const proto::GroupRecord& group) {
      const auto position = entries_.find(group.id());
      if (position != entries_.end() && position->second.task.group_version() < group.version())
        remove_task(group.id());
      return true;
    });
    start_queued_tasks();
  }
}

Task<> GroupTaskWorker::report_results() {
  while (true) {
    while (unreported_groups_.empty()) co_await result_added_.wait();
    proto::ReportGroupTasks::Request request;
    while (!unreported_groups_.empty() && request.results_size() < kMaxResultsPerReport) {
      *request.add_results() = *entries_.at(unreported_groups_.extract(unreported_groups_.begin()).value()).result;
    }
    if ((co_await cluster_.call_leader<proto::ReportGroupTasks>(kManagerRaftGroup, request, kReportTimeout)).is_ok()) {
      continue;
    }
    for (const proto::GroupTaskResult& result : request.results()) {
      const auto position = entries_.find(result.group_id());
      if (position != entries_.end() && position->second.result) unreported_groups_.insert(result.group_id());
    }
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

}  // namespace dcfs::storage
