#pragma once

#include <set>

#include "common/ids.h"
#include "proto/storage.pb.h"

namespace dcfs::manager {

// Where the rebuild planner hands committed tasks.
class TaskSink {
 public:
  virtual ~TaskSink() = default;

  // Replaces the group's earlier task. Of the tasks that reach a worker together, those of higher `priority` run first.
  virtual void put_task(ServerId worker, proto::GroupTask task, uint64_t priority) = 0;
  virtual void remove_task(GroupId group) = 0;
  // Announces that tasks of `worker` will probably read from `sources`.
  virtual void prepare_worker(ServerId /*worker*/, const std::set<ServerId>& /*sources*/) {}
};

}  // namespace dcfs::manager
