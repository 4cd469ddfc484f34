#include "manager/audit/recount_tracker.h"

#include <algorithm>

#include "manager/rebuild/task_rules.h"

namespace dcfs::manager {

void RecountTracker::record_search(GroupId group) {
  if (!awaits_task(group)) search_epochs_[group] = view_.state.get_map().get_epoch();
}

bool RecountTracker::is_recount_pending() const {
  if (view_.monitor.get_totals().stripes.unavailable == 0) return false;
  for (GroupId group = 1; group <= view_.state.get_group_count(); ++group) {
    if (view_.monitor.get_assessment(group).stripes.unavailable > 0 && awaits_task(group)) return true;
  }
  return std::ranges::any_of(view_.monitor.get_missing_stripe_counts(), [this](const auto& entry) {
    const auto search = search_epochs_.find(entry.first);
    return entry.second != 0 && (search == search_epochs_.end() || search->second < get_last_drive_epoch(entry.first));
  });
}

uint64_t RecountTracker::get_last_drive_epoch(GroupId group) const {
  uint64_t epoch = 0;
  for (const DriveId id : list_group_drives(*view_.state.get_group(group).record)) {
    if (const ManagerState::Drive& drive = view_.state.get_drive(id); drive.is_up())
      epoch = std::max(epoch, drive.record->epoch());
  }
  return epoch;
}

bool RecountTracker::awaits_task(GroupId group) const {
  const ManagerState::Group& entry = view_.state.get_group(group);
  const uint64_t drive_epoch = get_last_drive_epoch(group);
  return std::ranges::all_of(entry.state.complete_epochs(), [&](uint64_t epoch) { return epoch < drive_epoch; }) &&
         get_task_goal(entry, view_.monitor.get_assessment(group), view_.topology).in_place_slots != 0;
}

}  // namespace dcfs::manager
