#include "manager/rebuild/rebuild_preparer.h"

#include <algorithm>

#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// In a smaller cluster, all servers are connected to each other within 10 s of their start.
constexpr size_t kMinServerCount = 65;
// A server that returns within this fraction of the grace period causes no connections.
constexpr int kGracePeriodDivisor = 10;

}  // namespace

// A server in maintenance is expected to return.
bool RebuildPreparer::is_in_grace_period(GroupId group) const {
  const GroupAssessment& assessment = view_.monitor.get_assessment(group);
  const ManagerState::Group& entry = view_.state.get_group(group);
  const auto is_unexpectedly_down = [&](DriveId id) {
    const ManagerState::Drive& drive = view_.state.get_drive(id);
    return !drive.is_up() && drive.server->record->mode() != proto::MAINTENANCE;
  };
  return assessment.unreachable_slots != 0 && assessment.out_slots == 0 && !entry.has_task() &&
         std::ranges::any_of(entry.record->drive_ids(), is_unexpectedly_down);
}

void RebuildPreparer::observe_group(GroupId group) {
  if (view_.monitor.get_assessment(group).unreachable_slots == 0) destinations_.erase(group);
  if (view_.state.get_servers().size() < kMinServerCount || !is_in_grace_period(group) ||
      destinations_.contains(group) || !view_.state.get_map().has_feature(features::kRebuildPreparation)) {
    return;
  }
  pending_groups_.insert(group);
  deadline_ = std::min(deadline_, get_deadline(view_.state.get_settings().grace_period / kGracePeriodDivisor));
}

void RebuildPreparer::prepare_tasks() {
  if (get_time() < deadline_) return;
  deadline_ = TimePoint::max();
  std::vector<GroupId> groups;
  std::ranges::copy_if(std::exchange(pending_groups_, {}), std::back_inserter(groups),
                       std::bind_front(&RebuildPreparer::is_in_grace_period, this));
  // This is the planner's order. The groups of one update bound the time that the leader spends here.
  std::ranges::sort(
      groups, {}, [&](GroupId group) { return std::pair(-get_slot_cost(view_.monitor.get_assessment(group)), group); });
  groups.resize(std::min<size_t>(groups.size(), kMaxGroupsPerUpdate));

  const auto make_goal = [&](GroupId group) {
    return TaskGoal{.replaced_slots = view_.monitor.get_assessment(group).unreachable_slots};
  };
  DestinationChooser chooser(view_);
  chooser.update_candidates();
  for (const GroupId group : groups) chooser.forecast_task(group, make_goal(group));
  std::map<ServerId, std::set<ServerId>> sources_by_worker;
  for (const GroupId group : groups) {
    Destinations destinations = chooser.choose_destinations(group, make_goal(group), {}, {}, {});
    if (destinations.empty()) continue;
    chooser.charge_task(group, destinations);
    const ServerId worker = view_.state.get_drive(destinations.front().drive_id()).record->server_id();
    for (const DriveId member : view_.state.get_group(group).record->drive_ids()) {
      const ManagerState::Drive& drive = view_.state.get_drive(member);
      if (drive.is_up()) sources_by_worker[worker].insert(drive.record->server_id());
    }
    // The destinations of empty groups follow the table's balance, so later choices must see this one.
    view_.table.set_group(group, list_future_members(*view_.state.get_group(group).record, destinations));
    destinations_[group] = std::move(destinations);
  }
  for (const GroupId group : groups)
    view_.table.set_group(group, list_future_members(*view_.state.get_group(group).record, {}));
  for (const auto& [worker, sources] : sources_by_worker) sink_.prepare_worker(worker, sources);
}

Destinations RebuildPreparer::take_destinations(GroupId group) {
  auto node = destinations_.extract(group);
  return node.empty() ? Destinations() : std::move(node.mapped());
}

}  // namespace dcfs::manager
