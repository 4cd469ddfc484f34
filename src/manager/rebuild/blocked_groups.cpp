#include "manager/rebuild/blocked_groups.h"

#include <algorithm>
#include <bit>

#include "manager/rebuild/task_rules.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

constexpr size_t kMaxListedGroupCount = 16384;

}  // namespace

proto::ListBlockedGroups::Response select_blocked_groups(const ClusterView& view, const std::set<GroupId>& groups,
                                                         std::span<const GroupId> unplaceable_groups) {
  // A sample, so that groups whose stripes cannot be rewritten do not hide the others.
  std::vector<GroupId> sample;
  std::ranges::sample(groups, std::back_inserter(sample), kMaxListedGroupCount, get_random());
  proto::ListBlockedGroups::Response response;
  for (const GroupId id : sample) {
    const ManagerState::Group& group = view.state.get_group(id);
    const GroupAssessment& assessment = view.monitor.get_assessment(id);
    const TaskGoal goal = get_task_goal(group, assessment, view.topology);
    const SlotMask slots = goal.replaced_slots & (assessment.unreachable_slots | assessment.leaving_slots);
    if (slots == 0 || assessment.stripes.total == 0 || group.has_task()) continue;
    // Stripes with a spare piece can wait until a domain that is down returns as their destination, or is out.
    const int unreachable_count = std::popcount(assessment.unreachable_slots);
    const bool may_get_destination = view.topology.up_domain_count < view.topology.domain_count;
    if (unreachable_count > assessment.parity_count ||
        (unreachable_count < assessment.parity_count && may_get_destination)) {
      continue;
    }
    proto::ListBlockedGroups::Group& entry = *response.add_groups();
    entry.set_group_id(id);
    entry.set_slot_mask(slots);
    entry.set_traffic_class(static_cast<uint32_t>(goal.traffic_class));
    entry.set_has_out_member(assessment.out_slots != 0);
  }
  // A task for one of these would delay the return of its unavailable stripes, and a rewrite does not.
  sample.clear();
  std::ranges::sample(view.monitor.get_deferred_groups(), std::back_inserter(sample), kMaxListedGroupCount,
                      get_random());
  for (const GroupId id : sample) {
    proto::ListBlockedGroups::Group& entry = *response.add_groups();
    entry.set_group_id(id);
    entry.set_slot_mask(view.monitor.get_assessment(id).unreachable_slots);
    entry.set_traffic_class(static_cast<uint32_t>(TrafficClass::kUrgentRebuild));
  }
  sample.clear();
  std::ranges::sample(unplaceable_groups, std::back_inserter(sample), kMaxListedGroupCount, get_random());
  for (const GroupId id : sample) {
    const GroupAssessment& assessment = view.monitor.get_assessment(id);
    // The rebuild of a lost member comes first.
    if (assessment.unreachable_slots != 0) continue;
    proto::ListBlockedGroups::Group& entry = *response.add_groups();
    entry.set_group_id(id);
    entry.set_slot_mask(get_all_slots(assessment.width));
    entry.set_traffic_class(
        static_cast<uint32_t>(get_task_goal(view.state.get_group(id), assessment, view.topology).traffic_class));
  }
  return response;
}

bool may_lack_rebuild_space(const ClusterView& view) {
  return view.monitor.get_totals().lost_bytes + view.monitor.get_totals().leaving_bytes > 0 &&
         std::ranges::any_of(view.topology.up_drives,
                             [&](DriveId drive) { return view.state.get_drive(drive).state.is_full(); });
}

}  // namespace dcfs::manager
