#pragma once

#include <map>
#include <set>

#include "storage/drive_thread.h"

namespace dcfs::storage {

// Serves StartGroupTasks: queues the tasks, runs them in order of urgency, and reports their results. A task is kept
// until the map shows a later version of its group, and is cancelled then if it still runs. It runs on the thread
// of its first destination.
class GroupTaskWorker {
 public:
  GroupTaskWorker(ClusterClient& cluster, DriveThreads& threads);

  // Returns the running tasks that have started to transfer stripes.
  std::vector<proto::TaskProgress> list_started_tasks() const;

 private:
  struct Entry {
    proto::GroupTask task;
    uint64_t sequence = 0;
    std::optional<proto::GroupTaskResult> result;
    std::shared_ptr<TaskControl> control = std::make_shared<TaskControl>();
    TaskScope scope;
  };

  // The traffic class, the sequence and the group.
  using QueueKey = std::tuple<uint32_t, uint64_t, GroupId>;

  static QueueKey get_queue_key(const Entry& entry);

  Task<Result<proto::StartGroupTasks::Response>> start_group_tasks(proto::StartGroupTasks::Request request,
                                                                   CallContext& context);
  void add_task(const proto::GroupTask& task);
  void remove_task(GroupId group);
  void start_queued_tasks();
  Task<> run_task(Entry& entry);
  Task<> remove_ended_tasks();
  Task<> report_results();

  ClusterClient& cluster_;
  DriveThreads& threads_;
  uint64_t next_sequence_ = 0;
  std::set<QueueKey> queue_;
  std::set<GroupId> running_groups_;
  std::set<GroupId> unreported_groups_;
  Condition task_added_;
  Condition result_added_;
  std::map<GroupId, Entry> entries_;
  TaskScope scope_;
  RpcService service_;
};

}  // namespace dcfs::storage
