#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/routing/data_router.h"
#include "manager/state/task_sink.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::manager {

// Delivers tasks to their workers in batches until they are removed, and keeps the gentle ones suspended while any is
// urgent.
class TaskDispatcher : public TaskSink {
 public:
  // Receives a failed result for each task that could not be delivered.
  using FailureHandler = std::function<void(proto::GroupTaskResult)>;

  TaskDispatcher(RpcEndpoint& endpoint, const ClusterMap& map, FailureHandler failure_handler);

  void put_task(ServerId worker, proto::GroupTask task, uint64_t priority) override;
  void remove_task(GroupId group) override;
  void prepare_worker(ServerId worker, const std::set<ServerId>& sources) override;

 private:
  struct Entry {
    ServerId worker = 0;
    proto::GroupTask task;
    uint64_t priority = 0;
  };
  struct Worker {
    std::set<GroupId> groups;
    std::set<GroupId> unsent_groups;
    bool is_call_due = false;
    bool is_sending = false;
  };

  void count_urgent_task(const proto::GroupTask& task, int increment);
  void schedule_call(ServerId worker);
  Task<> send_tasks(ServerId worker);
  proto::StartGroupTasks::Request take_batch(Worker& worker);
  void report_failure(const proto::StartGroupTasks::Request& request, const Status& status);
  Task<> refresh_workers();
  Task<> send_preparations();

  DataRouter router_;
  FailureHandler failure_handler_;
  std::map<GroupId, Entry> entries_;
  std::map<ServerId, Worker> workers_;
  int64_t urgent_task_count_ = 0;
  Condition task_added_;
  std::map<ServerId, std::set<ServerId>> unsent_sources_;  // By worker.
  bool is_sending_preparations_ = false;
  TaskScope scope_;
};

}  // namespace dcfs::manager
