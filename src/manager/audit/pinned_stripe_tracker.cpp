#include "manager/audit/pinned_stripe_tracker.h"

#include <algorithm>

#include "manager/state/loss_tolerance.h"

namespace dcfs::manager {

bool PinnedStripeTracker::needs_rewrite(GroupId group, std::span<const GroupId> unplaceable_groups) const {
  const GroupAssessment& assessment = view_.monitor.get_assessment(group);
  return assessment.is_misplaced && assessment.stripes.total > 0 &&
         (assessment.width > view_.topology.max_group_width || std::ranges::binary_search(unplaceable_groups, group));
}

PinnedStripeAudits PinnedStripeTracker::list_audits(std::span<const GroupId> unplaceable_groups) const {
  const GroupMonitor::Totals& totals = view_.monitor.get_totals();
  PinnedStripeAudits audits;
  if (totals.stripes.unavailable == 0 && !has_correctable_stripes(totals.shapes, view_.topology)) return audits;
  for (GroupId group = 1; group <= view_.state.get_group_count(); ++group) {
    const GroupAssessment& assessment = view_.monitor.get_assessment(group);
    if (assessment.stripes.unavailable == 0 && !needs_rewrite(group, unplaceable_groups)) continue;
    const auto& members = view_.state.get_group(group).record->drive_ids();
    audits[group] = {{members.begin(), members.end()}, assessment.unreachable_slots, assessment.stripes.unavailable};
  }
  return audits;
}

// A stripe whose pieces are present but corrupt is only in the manager's count, so the counts must be equal too.
std::vector<GroupId> PinnedStripeTracker::list_groups_with_only_pinned_losses() const {
  std::vector<GroupId> groups;
  for (const auto& [group, audit] : results_) {
    const GroupAssessment& assessment = view_.monitor.get_assessment(group);
    const bool is_current = audit.unreachable_slots == assessment.unreachable_slots &&
                            std::ranges::equal(audit.members, view_.state.get_group(group).record->drive_ids());
    const bool is_counted = (assessment.hidden_slots == 0 || assessment.is_audited) && !assessment.awaits_stripe_count;
    if (is_current && is_counted && !audit.may_have_unavailable_file_stripes && audit.unavailable_pinned_count > 0 &&
        audit.unavailable_pinned_count == assessment.stripes.unavailable) {
      groups.push_back(group);
    }
  }
  return groups;
}

std::vector<GroupId> PinnedStripeTracker::list_pinned_misplaced_groups(
    std::span<const GroupId> unplaceable_groups) const {
  std::vector<GroupId> groups;
  for (const auto& [group, audit] : results_) {
    if (!audit.has_file_stripes && needs_rewrite(group, unplaceable_groups)) groups.push_back(group);
  }
  return groups;
}

}  // namespace dcfs::manager
