#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/ids.h"
#include "common/units.h"

namespace dcfs::manager {

// Makes the workers of one rebuild and traffic class finish together. It measures their rates, and relieves those that
// would be late: their tasks move if they have not started, and other servers assist with the rest.
class TaskBalancer {
 public:
  struct Options {
    std::vector<ServerId> up_servers;
    Duration report_delay{};  // From an event on a worker to its report, at most.
    bool allows_assistants = false;
  };
  struct Moves {
    std::vector<GroupId> groups;
    std::set<ServerId> busy_servers;  // They should get none of the tasks.
  };

  // Tasks of higher `priority` run first. Replaces the group's earlier task.
  void add_task(GroupId group, ServerId worker, int64_t cost, uint64_t priority);
  void remove_task(GroupId group, bool is_completed);
  // Notes that the task has started to transfer stripes.
  void observe_progress(GroupId group, uint64_t completed_stripe_count, uint64_t stripe_count);
  // Forgets the rates and the assistants, because the tasks are suspended.
  void restart_measurement();

  // Assigns assistants, and returns the tasks to move.
  Moves balance_tasks(const Options& options);
  // After three calls, the group stays with its worker.
  void record_move(GroupId group) { ++move_counts_[group]; }
  TimePoint get_next_deadline() const { return tasks_.empty() ? TimePoint::max() : next_check_time_; }
  bool has_tasks() const { return !tasks_.empty(); }
  std::vector<ServerId> list_assistants(ServerId worker) const;

 private:
  struct QueuedTask {
    ServerId worker = 0;
    double cost = 0;
    uint64_t priority = 0;
    TimePoint move_delay_start;  // When it was sent, or last selected for a move.
    bool has_started = false;
    double completed_cost = 0;
  };
  struct Worker {
    std::set<std::pair<uint64_t, GroupId>> queue;  // By priority.
    double remaining_cost = 0;
    // Both fade while it has tasks.
    double recent_cost = 0;
    double recent_seconds = 0;
    TimePoint update_time;
    std::vector<ServerId> assistants;
  };
  // A server's expected cost per second, and the seconds for its tasks.
  struct Forecast {
    double rate = 0;
    double seconds = 0;
  };
  using Forecasts = std::map<ServerId, Forecast>;

  // Adds the time since the last call, if the worker has tasks.
  void advance_worker(Worker& worker) const;
  double get_stripe_cost() const;
  double get_late_seconds(double target_seconds) const;
  double estimate_rate(const Worker& worker) const;
  // Appends the tasks of `worker` that another would finish sooner, and shortens `forecast`.
  void select_moves(const Worker& worker, double target_seconds, const Options& options, Forecast& forecast,
                    std::vector<GroupId>& groups);
  void assign_assistants(const Forecasts& forecasts, double target_seconds);

  std::map<GroupId, QueuedTask> tasks_;
  std::map<ServerId, Worker> workers_;
  std::map<GroupId, int> move_counts_;
  double mean_rate_ = 0;  // Of a worker that has tasks, as of the last check.
  // Of the tasks that have started or ended. One that has reported no progress counts as one stripe.
  double sampled_cost_ = 0;
  double sampled_stripe_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace dcfs::manager
