#pragma once

#include <vector>

#include "manager/state/group_monitor.h"
#include "manager/state/topology.h"
#include "proto/storage.pb.h"
#include "runtime/async/traffic_class.h"

// When a group needs a task, and how its record changes as tasks start and end. docs/design/rebuild.md has the rules
// as a table.
namespace dcfs::manager {

using Destinations = std::vector<proto::SlotAssignment>;

struct TaskGoal {
  SlotMask replaced_slots = 0;  // To complete on other drives.
  SlotMask in_place_slots = 0;  // To complete on their members, unless they are replaced.
  // True if the task only repairs damage, retries unavailable stripes or confirms that the group is empty. What calls
  // for such a task can outlast it, so these are spaced out.
  bool is_repeatable = false;
  bool needs_complete_reports = false;  // It rests on the absence of stripes from the reports.
  TrafficClass traffic_class = TrafficClass::kMaintenance;

  bool is_empty() const { return (replaced_slots | in_place_slots) == 0; }
};

proto::SlotAssignment make_assignment(uint32_t slot, DriveId drive);
// Makes `holder` keep its pieces until a task has merged its inventory.
void add_unlisted_holder(const proto::SlotAssignment& holder, proto::GroupState& state);
Destinations list_destinations(const proto::GroupRecord& record);
// Returns the members that the group has once `destinations` are swapped in.
std::vector<DriveId> list_future_members(const proto::GroupRecord& record, const Destinations& destinations);
// Returns the slots that `destinations` move to other drives.
SlotMask get_replaced_slots(const proto::GroupRecord& record, const Destinations& destinations);

TaskGoal get_task_goal(const ManagerState::Group& group, const GroupAssessment& assessment, const Topology& topology);
// True if the reachable members that have not restarted list every stripe, so that a task depends on no other source.
bool are_reconciled_members_sufficient(const ManagerState& state, const ManagerState::Group& group);
// True if `drive` has restarted since the group's last task started.
bool has_restarted_since_task(const ManagerState& state, const ManagerState::Group& group, DriveId drive);
// True if the running task's result could not be trusted or used: a destination is unreachable, more members
// are than it allows for, or a drive on which it depends has restarted, perhaps with older contents than the task
// assumes.
bool is_task_outdated(const ManagerState& state, const ManagerState::Group& group);
// True if the record of any of the group's drives has changed since its last task started.
bool has_drive_changed_since_task(const ManagerState& state, const ManagerState::Group& group);
// Returns the running task as its worker receives it.
proto::GroupTask describe_task(const ManagerState& state, const ManagerState::Group& group,
                               const GroupAssessment& assessment, TrafficClass traffic_class);
// Returns an error unless `result` of the running task allows the swap.
Status check_task_result(const ManagerState& state, const ManagerState::Group& group,
                         const proto::GroupTaskResult& result);

void cancel_task(const ManagerState::Group& group, StateUpdate& update);
// Cancels the running task, if any, and starts one for `destinations`.
void replace_task(const ManagerState& state, const ManagerState::Group& group, const Destinations& destinations,
                  bool is_rebalancing, StateUpdate& update);
// Swaps in the destinations of the running task, or retires the group if it is closed and proved to be empty.
void complete_task(const ManagerState& state, const ManagerState::Group& group, const proto::GroupTaskResult& result,
                   StateUpdate& update);

// Lets the next task release the former members of a group that has no stripes in its unlisted slots, provided that
// those drives have failed. One that is merely unreachable could yet take the pieces of a client with an outdated map.
void release_unlisted_slots(const ManagerState& state, const ManagerState::Group& group, StateUpdate& update);

}  // namespace dcfs::manager
