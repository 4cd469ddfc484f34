#include "manager/rebuild/rack_limit_enforcer.h"

#include <algorithm>
#include <numeric>

#include "cluster/map/racks.h"
#include "manager/rebuild/move_rules.h"
#include "manager/rebuild/task_rules.h"
#include "manager/state/loss_tolerance.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// Both bound the time of one call.
constexpr size_t kSweepBatchSize = 16384;
constexpr size_t kMaxAttemptCount = 512;

}  // namespace

void RackLimitEnforcer::plan_changes(StateUpdate& update) {
  const bool was_active = is_active();
  std::erase_if(moving_groups_, [&](GroupId id) { return !view_.state.get_group(id).state.is_task_rebalancing(); });
  const ClusterSettings& settings = view_.state.get_settings();
  const uint64_t misplaced_count = count_misplaced_groups(view_.monitor.get_totals(), settings);
  if (was_active && !is_active() && misplaced_count == 0) update.add_event("all groups obey the rack limit");
  if (misplaced_count == 0) unplaceable_groups_.clear();
  if (misplaced_count == 0 || get_time() < next_sweep_time_) return;

  count_incoming_slots();
  if (sweep_cursor_ == 0) {
    sweep_cursor_ = view_.state.get_group_count();
    budget_width_ = get_group_width_before_losses(view_.state.get_map());
  }
  size_t attempt_count = 0;
  for (size_t step = 0; step < kSweepBatchSize && attempt_count < kMaxAttemptCount && sweep_cursor_ > 0; ++step) {
    if (update.is_full() || moving_groups_.size() >= get_max_move_count(view_.state)) return;
    const GroupId id = sweep_cursor_--;
    const GroupAssessment& assessment = view_.monitor.get_assessment(id);
    // The shards rewrite the stripes of such a group, so a move would be wasted.
    const bool is_too_wide = assessment.width > view_.topology.max_group_width;
    if (!assessment.is_misplaced || is_too_wide || !is_group_movable(view_, id, update)) {
      continue;
    }
    ++attempt_count;
    start_move(id, update);
  }
  if (sweep_cursor_ == 0 && !is_active()) next_sweep_time_ = get_time() + options_.retry_interval;
}

// A failure domain that is down may return as the destination.
std::vector<GroupId> RackLimitEnforcer::list_unplaceable_groups() const {
  std::vector<GroupId> groups;
  if (view_.topology.up_domain_count < view_.topology.domain_count) return groups;
  std::ranges::copy_if(unplaceable_groups_, std::back_inserter(groups), [&](GroupId id) {
    const GroupAssessment& assessment = view_.monitor.get_assessment(id);
    return assessment.is_misplaced && assessment.stripes.total > 0 && !view_.state.get_group(id).has_task() &&
           assessment.width <= view_.topology.max_placeable_width;
  });
  return groups;
}

bool RackLimitEnforcer::is_wider_than_budget(GroupId id) const {
  return view_.monitor.get_assessment(id).width > budget_width_;
}

void RackLimitEnforcer::count_incoming_slots() {
  incoming_slots_.clear();
  for (const GroupId id : moving_groups_) {
    for (const proto::SlotAssignment& destination : view_.state.get_group(id).record->task_destinations())
      count_incoming_slot(id, destination);
  }
}

void RackLimitEnforcer::count_incoming_slot(GroupId id, const proto::SlotAssignment& destination) {
  IncomingSlots& slots = incoming_slots_[destination.drive_id()];
  ++slots.count;
  slots.bytes += view_.monitor.sum_reported_bytes(id, view_.state.get_group(id).record->drive_ids(destination.slot()));
}

// Of the members in a rack, those with the most memberships move.
void RackLimitEnforcer::start_move(GroupId id, StateUpdate& update) {
  const ManagerState::Group& group = view_.state.get_group(id);
  const proto::GroupRecord& record = *group.record;
  std::vector<uint32_t> slots(record.drive_ids_size());
  std::iota(slots.begin(), slots.end(), 0);
  std::ranges::sort(slots, std::greater{},
                    [&](uint32_t slot) { return std::pair(view_.table.get_fill(record.drive_ids(slot)), slot); });
  Destinations destinations;
  unplaceable_groups_.erase(id);
  for (const uint32_t slot : slots) {
    std::vector<DriveId> other_members = list_future_members(record, destinations);
    other_members.erase(other_members.begin() + slot);
    if (!view_.table.is_rack_at_limit(record.drive_ids(slot), other_members)) continue;
    std::vector<DriveId> sample = sample_destinations(record, slot, other_members);
    if (sample.empty() && is_wider_than_budget(id)) unplaceable_groups_.insert(id);
    if (const std::optional<DriveId> drive = choose_destination(std::move(sample), other_members))
      count_incoming_slot(id, destinations.emplace_back(make_assignment(slot, *drive)));
  }
  if (destinations.empty()) return;
  replace_task(view_.state, group, destinations, /*is_rebalancing=*/true, update);
  view_.table.set_group(id, list_future_members(record, destinations));
  moving_groups_.insert(id);
}

std::vector<DriveId> RackLimitEnforcer::sample_destinations(const proto::GroupRecord& group, uint32_t slot,
                                                            std::span<const DriveId> other_members) {
  const uint64_t slot_bytes = view_.monitor.sum_reported_bytes(group.id(), group.drive_ids(slot));
  const auto sample_drives = [&](std::span<const DriveId> candidates, bool may_use_reserve) {
    std::vector<DriveId> sample = view_.table.sample_drives(candidates, other_members, get_random());
    std::erase_if(sample, [&](DriveId drive) {
      const uint64_t free_bytes =
          may_use_reserve ? view_.space.get_rebuild_capacity(drive) : view_.space.get_unreserved_bytes(drive);
      return std::ranges::count(group.drive_ids(), drive) > 0 ||
             (may_use_reserve && view_.state.get_drive(drive).is_on_probation()) ||
             incoming_slots_[drive].bytes + slot_bytes > free_bytes;
    });
    return sample;
  };
  std::vector<DriveId> sample = sample_drives(view_.topology.writable_drives, /*may_use_reserve=*/false);
  // The move restores redundancy, so like a rebuild it may fill a drive that takes no new stripes. The budget counts
  // on that space for narrower stripes.
  if (sample.empty() && !is_wider_than_budget(group.id()))
    sample = sample_drives(view_.topology.up_drives, /*may_use_reserve=*/true);
  return sample;
}

std::optional<DriveId> RackLimitEnforcer::choose_destination(std::vector<DriveId> sample,
                                                             std::span<const DriveId> other_members) {
  std::erase_if(sample, [&](DriveId drive) { return incoming_slots_[drive].count >= kMaxMovesPerDrive; });
  if (sample.empty()) return std::nullopt;
  return std::ranges::min(sample, {},
                          [&](DriveId drive) { return view_.table.get_joining_cost(drive, other_members); });
}

}  // namespace dcfs::manager
