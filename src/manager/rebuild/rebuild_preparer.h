#pragma once

#include <map>
#include <set>

#include "manager/rebuild/destination_chooser.h"
#include "manager/state/task_sink.h"

namespace dcfs::features {

// Servers serve PrepareRebuild.
inline constexpr Feature kRebuildPreparation{4};

}  // namespace dcfs::features

namespace dcfs::manager {

// Chooses provisional destinations during a grace period, so that the workers of a large cluster connect to their
// sources before the rebuild starts. It changes no replicated state, and reserves nothing.
class RebuildPreparer {
 public:
  RebuildPreparer(const ClusterView& view, TaskSink& sink) : view_(view), sink_(sink) {}

  // Call it when the monitor has assessed a changed group.
  void observe_group(GroupId group);
  // Does nothing before get_next_deadline().
  void prepare_tasks();
  TimePoint get_next_deadline() const { return deadline_; }
  // Returns no destinations if the group was not prepared.
  Destinations take_destinations(GroupId group);

 private:
  bool is_in_grace_period(GroupId group) const;

  ClusterView view_;
  TaskSink& sink_;
  std::set<GroupId> pending_groups_;
  TimePoint deadline_ = TimePoint::max();
  std::map<GroupId, Destinations> destinations_;
};

}  // namespace dcfs::manager
