#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "manager/rebuild/destination_chooser.h"
#include "manager/rebuild/rebuild_preparer.h"
#include "manager/rebuild/task_balancer.h"
#include "manager/state/task_sink.h"

namespace dcfs::features {

// Servers serve DecodeRange.
inline constexpr Feature kRebuildAssistants{6};

}  // namespace dcfs::features

namespace dcfs::manager {

// Starts, adopts, completes and cancels the tasks of groups. It is driven by changes and does no I/O: each decision
// goes into an update, and a task is handed to the sink only once its group's committed record lists it.
class RebuildPlanner {
 public:
  // How far the monitor's usage can be trusted. Urgent tasks are planned in every state.
  enum class UsageState {
    kAwaited,     // The sizes of the groups with a loss are about to arrive.
    kSufficient,  // For a rebuild, but a group that looks empty may not be.
    kComplete,
  };

  RebuildPlanner(const ClusterView& view, TaskSink& sink)
      : view_(view), sink_(sink), chooser_(view), preparer_(view, sink) {}

  // Call it when the monitor has assessed a changed group.
  void observe_group(GroupId group);
  // Call it when any drive record changes.
  void observe_topology();
  void observe_result(proto::GroupTaskResult result);
  void observe_progress(const proto::TaskProgress& progress);
  void observe_bandwidth(DriveId drive, uint64_t bandwidth) { chooser_.observe_bandwidth(drive, bandwidth); }
  void observe_unreachable_peers(ServerId server, std::span<const ServerId> peers) {
    chooser_.observe_unreachable_peers(server, peers);
  }

  // The monitor must be current, and `update` must be applied before the next call.
  void plan_changes(UsageState usage_state, StateUpdate& update);
  // Returns the bytes that tasks have moved off drives that are up and in service since the last call.
  uint64_t take_moved_bytes() { return std::exchange(moved_bytes_, 0); }
  // Returns when plan_changes() is due even if nothing is observed.
  TimePoint get_next_deadline() const;

  // True while tasks that restore redundancy are running or waiting for their turn.
  bool is_rebuilding() const { return rebuild_start_.has_value(); }
  bool is_task_running(GroupId group, uint64_t task_id) const {
    const auto task = tasks_.find(group);
    return task != tasks_.end() && task->second.id == task_id;
  }
  // True if a slot of `group` needs another drive and none is possible.
  bool is_blocked(GroupId group) const { return blocked_groups_.contains(group); }
  const std::set<GroupId>& get_blocked_groups() const { return blocked_groups_; }
  bool avoids_slow_drive(DriveId drive) const { return is_rebuilding() && chooser_.is_slow(drive); }
  std::vector<ServerId> list_assistants(ServerId worker) const { return get_active_balancer().list_assistants(worker); }
  // Returns the bytes per second since is_rebuilding() became true, once there are any. The running tasks have stored
  // `transferred_bytes`.
  std::optional<double> get_rebuild_rate(uint64_t transferred_bytes) const;

 private:
  struct RunningTask {
    uint64_t id = 0;
    std::optional<TrafficClass> sent_class;  // Unset until the sink has it.
  };
  // Holds back a group after a task.
  struct Delay {
    TimePoint end_time;
    uint32_t failure_count = 0;  // Consecutive. If it is 0, the delay applies only to repeatable goals.
    Destinations failed_destinations;
  };
  // The destinations of a task that has ended because their members returned. They keep its pieces for some time.
  struct AbandonedSlots {
    TimePoint expiry_time;
    Destinations destinations;
  };
  struct RebuildStart {
    TimePoint time;
    uint64_t rebuilt_bytes = 0;
  };
  // The traffic class, the negated cost and the group: the most urgent come first, then the largest.
  using QueueKey = std::tuple<TrafficClass, int64_t, GroupId>;

  TaskGoal get_goal(GroupId group) const;
  // Returns when the results that have arrived are due to be committed.
  TimePoint get_swap_time() const;
  void finish_tasks(StateUpdate& update);
  void finish_task(const proto::GroupTaskResult& result, StateUpdate& update);
  void delay_group(GroupId group, Delay delay);
  bool is_delayed(GroupId group, const TaskGoal& goal) const;
  void review_group(GroupId group);
  bool is_task_adequate(GroupId group, const TaskGoal& goal) const;
  void send_task(GroupId group, const TaskGoal& goal);
  void forget_task(GroupId group);
  void dequeue_group(GroupId group);
  // Counts a restart of the running task's `destinations` as a failure. After too many, removes and returns the
  // restarted ones.
  Destinations take_unstable_destinations(GroupId id, Destinations& destinations);
  // A task that replaces a member leaves the reconciliation of others to the next one, so that their further restarts
  // do not outdate it.
  Destinations choose_destinations(GroupId id, const TaskGoal& goal, const Destinations& preferred,
                                   const Destinations& avoided);
  // Remembers the destinations of the running task that `goal` does not need. Adds those of earlier tasks to
  // `preferred`, so that a flapping server's next outage does not rebuild their pieces again.
  void reuse_abandoned_slots(GroupId id, const TaskGoal& goal, Destinations& preferred);
  void plan_task(GroupId group, StateUpdate& update);
  void start_task(GroupId group, const TaskGoal& goal, const Destinations& destinations, StateUpdate& update);
  bool can_plan_next_task() const;
  void remove_balanced_task(GroupId group, bool is_completed);
  // Urgent tasks suspend the gentle ones.
  const TaskBalancer& get_active_balancer() const {
    return urgent_balancer_.has_tasks() ? urgent_balancer_ : gentle_balancer_;
  }
  void balance_tasks(StateUpdate& update);
  void track_rebuild(StateUpdate& update);

  ClusterView view_;
  TaskSink& sink_;
  DestinationChooser chooser_;
  RebuildPreparer preparer_;
  TaskBalancer urgent_balancer_;
  TaskBalancer gentle_balancer_;
  std::map<GroupId, proto::GroupTaskResult> results_;
  TimePoint next_swap_time_ = TimePoint::min();
  UsageState usage_state_ = UsageState::kAwaited;
  std::map<UsageState, std::set<GroupId>> waiting_groups_;  // By the state that their tasks need.
  std::set<GroupId> changed_groups_;
  std::set<QueueKey> queue_;  // The groups whose task must be started, replaced or cancelled.
  std::map<GroupId, QueueKey> queue_keys_;
  std::map<GroupId, RunningTask> tasks_;
  std::set<GroupId> rebuilding_groups_;  // With a task that restores redundancy, or waiting to retry one.
  std::map<GroupId, Delay> delays_;
  std::set<std::pair<TimePoint, GroupId>> delay_ends_;
  std::map<GroupId, AbandonedSlots> abandoned_slots_;
  std::set<GroupId> blocked_groups_;  // Some slot has no possible destination.
  TimePoint blocked_retry_time_;
  uint64_t moved_bytes_ = 0;
  std::optional<RebuildStart> rebuild_start_;
};

}  // namespace dcfs::manager
