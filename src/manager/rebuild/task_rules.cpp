#include "manager/rebuild/task_rules.h"

#include <algorithm>
#include <bit>

#include "cluster/recovery/generation.h"

namespace dcfs::manager {
namespace {

uint32_t count_slots(SlotMask slots) { return std::popcount(slots); }

TrafficClass get_traffic_class(const GroupAssessment& assessment) {
  const uint32_t lost_count = count_slots(assessment.unreachable_slots | assessment.unreconciled_slots);
  const bool has_misplaced_stripes = assessment.is_misplaced && assessment.stripes.total > 0;
  const bool depends_on_one_rack = has_misplaced_stripes && assessment.max_members_per_rack > assessment.parity_count;
  if (lost_count >= assessment.parity_count || depends_on_one_rack) return TrafficClass::kUrgentRebuild;
  const bool is_incomplete = lost_count > 0 || assessment.damaged_slots != 0 || assessment.has_reachable_holder;
  return is_incomplete || has_misplaced_stripes ? TrafficClass::kGentleRebuild : TrafficClass::kMaintenance;
}

bool is_same_assignment(const proto::SlotAssignment& left, const proto::SlotAssignment& right) {
  return left.slot() == right.slot() && left.drive_id() == right.drive_id();
}

bool is_unlisted_holder(const proto::GroupState& state, const proto::SlotAssignment& member) {
  return std::ranges::any_of(state.unlisted_holders(), std::bind_front(is_same_assignment, member));
}

struct UnverifiedSlots {
  SlotMask unreachable = 0;
  SlotMask unreconciled = 0;

  // The shortest stripe has one piece more than the parity count, and an unreconciled member may have lost its piece
  // with an old disk.
  bool can_hide_stripe(const proto::GroupRecord& record) const {
    return count_slots(unreachable | unreconciled) > record.parity_count();
  }
};

UnverifiedSlots get_unverified_slots(const ManagerState& state, const proto::GroupRecord& record,
                                     const proto::GroupState& group_state) {
  UnverifiedSlots slots;
  for (int slot = 0; slot < record.drive_ids_size(); ++slot) {
    const ManagerState::Drive& drive = state.get_drive(record.drive_ids(slot));
    if (!drive.is_up()) {
      slots.unreachable |= get_slot_bit(slot);
    } else if (drive.state.restart_epoch() > group_state.complete_epochs(slot)) {
      slots.unreconciled |= get_slot_bit(slot);
    }
  }
  return slots;
}

// Records in `group_state` the members that may have a stripe which a task that starts now cannot list. Returns whether
// anything was new.
bool record_unlisted_members(const ManagerState& state, const proto::GroupRecord& record,
                             proto::GroupState& group_state) {
  const UnverifiedSlots slots = get_unverified_slots(state, record, group_state);
  if (!slots.can_hide_stripe(record)) return false;
  const SlotMask unreachable_slots = slots.unreachable;
  const SlotMask new_slots =
      count_slots(unreachable_slots) > record.parity_count() ? unreachable_slots & ~group_state.unlisted_slots() : 0;
  group_state.set_unlisted_slots(group_state.unlisted_slots() | new_slots);

  auto& holders = *group_state.mutable_unlisted_holders();
  const int old_holder_count = holders.size();
  for (int slot = 0; slot < record.drive_ids_size(); ++slot) {
    if ((unreachable_slots & get_slot_bit(slot)) == 0) continue;
    const proto::SlotAssignment member = make_assignment(slot, record.drive_ids(slot));
    if (!is_unlisted_holder(group_state, member)) *holders.Add() = member;
    if ((new_slots & get_slot_bit(slot)) == 0) continue;
    // It becomes the original member, which is the slot's first holder.
    std::iter_swap(std::ranges::find(holders, member.slot(), &proto::SlotAssignment::slot),
                   std::ranges::find_if(holders, std::bind_front(is_same_assignment, member)));
  }
  return new_slots != 0 || holders.size() > old_holder_count;
}

bool is_inventoried(const proto::GroupTaskResult& result, DriveId drive) {
  return std::ranges::count(result.inventoried_drive_ids(), drive) > 0;
}

bool has_restarted_drive(const ManagerState& state, const ManagerState::Group& group) {
  return std::ranges::any_of(list_group_drives(*group.record),
                             [&](DriveId drive) { return has_restarted_since_task(state, group, drive); });
}

// True if `result` holds whatever the restarted sources have lost. Every stripe has a piece on one of any `width -
// parity_count` members, so their seals exclude new stripes, and their inventories list all others.
bool is_independent_of_restarts(const ManagerState& state, const ManagerState::Group& group,
                                const proto::GroupTaskResult& result) {
  UnverifiedSlots slots = get_unverified_slots(state, *group.record, group.state);
  for (int slot = 0; slot < group.record->drive_ids_size(); ++slot) {
    if (!is_inventoried(result, group.record->drive_ids(slot))) slots.unreachable |= get_slot_bit(slot);
  }
  return !slots.can_hide_stripe(*group.record) && result.unavailable_stripe_count() == 0 &&
         !result.has_undecided_stripes();
}

// Returns the slots that are still unlisted after a task that gave `result`.
SlotMask get_remaining_unlisted_slots(const ManagerState::Group& group, const proto::GroupTaskResult& result) {
  SlotMask slots = group.state.unlisted_slots();
  for (int slot = 0; slot < group.record->drive_ids_size(); ++slot) {
    if (is_inventoried(result, get_original_member(group, slot))) slots &= ~get_slot_bit(slot);
  }
  return count_slots(slots) > group.record->parity_count() ? slots : 0;
}

// A member lacks the stripes that a task could not complete, although it counts as reconciled. So any drive that a
// later task has not inventoried may have the only pieces of one. Records those in `group_state`, and returns whether
// the count in `result` may omit a stripe that was counted before.
bool record_uninventoried_holders(const ManagerState& state, const ManagerState::Group& group,
                                  const proto::GroupTaskResult& result, proto::GroupState& group_state) {
  if (!has_incomplete_stripes(group.state) && group.state.unlisted_slots() == 0) return false;
  const int old_holder_count = group_state.unlisted_holders_size();
  for (int slot = 0; slot < group.record->drive_ids_size(); ++slot) {
    const DriveId drive = group.record->drive_ids(slot);
    if (!is_inventoried(result, drive)) add_unlisted_holder(make_assignment(slot, drive), group_state);
  }
  for (const proto::SlotAssignment& member : group.record->former_members()) {
    // A survey lists its drive again.
    if (!is_inventoried(result, member.drive_id()) && !state.get_drive(member.drive_id()).record->awaits_survey())
      add_unlisted_holder(member, group_state);
  }
  if (group_state.unlisted_holders_size() > old_holder_count) return true;
  const bool may_have_decreased =
      result.unavailable_stripe_count() < group.state.unavailable_stripe_count() || group.state.has_undecided_stripes();
  return may_have_decreased &&
         !std::ranges::all_of(list_group_drives(*group.record), std::bind_front(is_inventoried, std::cref(result)));
}

// The last search for missing stripes may have found a piece on that member.
bool replaces_uninventoried_holder(const ManagerState::Group& group, const proto::GroupTaskResult& result) {
  return std::ranges::any_of(group.record->task_destinations(), [&](const proto::SlotAssignment& destination) {
    const DriveId drive = group.record->drive_ids(destination.slot());
    return !is_inventoried(result, drive) &&
           is_unlisted_holder(group.state, make_assignment(destination.slot(), drive));
  });
}

// Call it after a task that completed every slot, and so gave every member the stripes that the holders listed.
void release_unlisted_holders(const ManagerState& state, const proto::GroupTaskResult& result,
                              proto::GroupState& group_state) {
  const auto is_released = [&](const proto::SlotAssignment& holder) {
    return is_inventoried(result, holder.drive_id()) || is_unneeded_failed_holder(state, group_state, holder);
  };
  auto& holders = *group_state.mutable_unlisted_holders();
  holders.erase(std::remove_if(holders.begin(), holders.end(), is_released), holders.end());
}

// For a task that found no stripe. A stripe has more pieces than parity pieces, so one of them would be in a slot that
// the task has completed, or on that slot's former member. A group with a lost member and no destination can thus
// retire.
bool can_ignore_other_slots(const ManagerState& state, const proto::GroupRecord& record,
                            const proto::GroupTaskResult& result) {
  return std::cmp_less_equal(record.drive_ids_size() - record.task_destinations_size(), record.parity_count()) &&
         std::ranges::all_of(record.former_members(), [&](const proto::SlotAssignment& member) {
           return is_inventoried(result, member.drive_id()) ||
                  !state.get_drive(member.drive_id()).state.failure().empty();
         });
}

bool replaces_unreachable_member(const ManagerState& state, const proto::GroupRecord& record) {
  return std::ranges::any_of(record.task_destinations(), [&](const proto::SlotAssignment& destination) {
    return !state.get_drive(record.drive_ids(destination.slot())).is_up();
  });
}

// A drive that has been absent since a recovery is surveyed if it returns, which lists its pieces again. Garbage
// collection is on only after an fsck that needed none of them.
bool may_take_pieces(const ManagerState& state, const ManagerState::Drive& drive) {
  if (!drive.state.failure().empty()) return false;
  return drive.record->state() != proto::OUT || !drive.record->awaits_survey() ||
         is_garbage_collection_off(state.get_map());
}

// True if a task on every member may find stripes that the members lack, or lets a former member delete its pieces.
bool needs_full_task(const ManagerState::Group& group, const GroupAssessment& assessment) {
  if (assessment.has_reachable_holder || assessment.has_failed_holder) return true;
  if (group.state.unlisted_slots() != 0) return false;
  const auto is_releasable = [&](const proto::SlotAssignment& member) {
    return !is_unlisted_holder(group.state, member);
  };
  return count_slots(assessment.unreachable_slots) > assessment.parity_count ||
         std::ranges::any_of(group.record->former_members(), is_releasable);
}

// Swapping out more members than there are parity pieces delays the return of the wide stripes, if the members come
// back. So it is done only for stripes that it saves, or once it has no such cost.
bool is_partial_rebuild_useful(const GroupAssessment& assessment) {
  const StripeCounts& stripes = assessment.stripes;
  return assessment.out_slots != 0 &&
         (stripes.one_piece_lost + stripes.two_pieces_lost > 0 || (assessment.is_audited && stripes.unavailable == 0));
}

}  // namespace

proto::SlotAssignment make_assignment(uint32_t slot, DriveId drive) {
  proto::SlotAssignment assignment;
  assignment.set_slot(slot);
  assignment.set_drive_id(drive);
  return assignment;
}

void add_unlisted_holder(const proto::SlotAssignment& holder, proto::GroupState& state) {
  if (!is_unlisted_holder(state, holder)) *state.add_unlisted_holders() = holder;
}

Destinations list_destinations(const proto::GroupRecord& record) {
  return {record.task_destinations().begin(), record.task_destinations().end()};
}

std::vector<DriveId> list_future_members(const proto::GroupRecord& record, const Destinations& destinations) {
  std::vector<DriveId> members(record.drive_ids().begin(), record.drive_ids().end());
  for (const proto::SlotAssignment& destination : destinations) members[destination.slot()] = destination.drive_id();
  return members;
}

SlotMask get_replaced_slots(const proto::GroupRecord& record, const Destinations& destinations) {
  SlotMask slots = 0;
  for (const proto::SlotAssignment& destination : destinations) {
    if (record.drive_ids(destination.slot()) != destination.drive_id()) slots |= get_slot_bit(destination.slot());
  }
  return slots;
}

TaskGoal get_task_goal(const ManagerState::Group& group, const GroupAssessment& assessment, const Topology& topology) {
  const uint32_t unreachable_count = count_slots(assessment.unreachable_slots);
  if (group.record->is_retired()) return {};
  if (unreachable_count > assessment.parity_count && !is_partial_rebuild_useful(assessment)) return {};

  TaskGoal goal{.traffic_class = get_traffic_class(assessment)};
  goal.replaced_slots =
      unreachable_count == assessment.parity_count ? assessment.unreachable_slots : assessment.out_slots;
  goal.replaced_slots |= assessment.leaving_slots;
  if (topology.is_probation_enforced() && topology.trusted_domain_count >= assessment.width)
    goal.replaced_slots |= assessment.probation_slots;
  goal.is_repeatable = (goal.replaced_slots | assessment.unreconciled_slots) == 0;

  const bool is_retirable = group.record->is_closed() && assessment.stripes.total == 0 &&
                            unreachable_count <= assessment.parity_count &&
                            assessment.unreachable_slots == assessment.out_slots &&
                            group.state.unlisted_holders().empty() && group.state.stripe_check_epoch() == 0;
  goal.in_place_slots = has_incomplete_stripes(group.state) || needs_full_task(group, assessment) || is_retirable
                            ? get_all_slots(assessment.width) & ~assessment.unreachable_slots
                            : assessment.unreconciled_slots | assessment.damaged_slots;
  const bool saves_no_stripe = assessment.stripes.one_piece_lost + assessment.stripes.two_pieces_lost == 0;
  goal.needs_complete_reports = (unreachable_count > assessment.parity_count && saves_no_stripe) ||
                                (is_retirable && goal.traffic_class == TrafficClass::kMaintenance);
  return goal;
}

bool are_reconciled_members_sufficient(const ManagerState& state, const ManagerState::Group& group) {
  return !get_unverified_slots(state, *group.record, group.state).can_hide_stripe(*group.record) &&
         !has_incomplete_stripes(group.state) && group.record->former_members().empty() &&
         group.state.unlisted_holders().empty() && group.state.unlisted_slots() == 0;
}

bool has_restarted_since_task(const ManagerState& state, const ManagerState::Group& group, DriveId drive) {
  return state.get_drive(drive).state.restart_epoch() > group.state.task_epoch();
}

bool is_task_outdated(const ManagerState& state, const ManagerState::Group& group) {
  const auto is_interrupted = [&](const proto::SlotAssignment& destination) {
    return !state.get_drive(destination.drive_id()).is_up() ||
           has_restarted_since_task(state, group, destination.drive_id());
  };
  const auto replaces_returned_member = [&](const proto::SlotAssignment& destination) {
    const DriveId id = group.record->drive_ids(destination.slot());
    const ManagerState::Drive& member = state.get_drive(id);
    return has_restarted_since_task(state, group, id) && !member.is_leaving() && !member.is_on_probation();
  };
  proto::GroupState group_state = group.state;
  return record_unlisted_members(state, *group.record, group_state) ||
         std::ranges::any_of(group.record->task_destinations(), is_interrupted) ||
         std::ranges::any_of(group.record->task_destinations(), replaces_returned_member) ||
         (has_restarted_drive(state, group) && !are_reconciled_members_sufficient(state, group));
}

bool has_drive_changed_since_task(const ManagerState& state, const ManagerState::Group& group) {
  return std::ranges::any_of(list_group_drives(*group.record), [&](DriveId drive) {
    return state.get_drive(drive).record->epoch() > group.state.task_epoch();
  });
}

proto::GroupTask describe_task(const ManagerState& state, const ManagerState::Group& group,
                               const GroupAssessment& assessment, TrafficClass traffic_class) {
  const proto::GroupRecord& record = *group.record;
  proto::GroupTask task;
  task.set_group_id(record.id());
  task.set_group_version(record.version());
  task.set_task_id(group.state.task_epoch());
  task.set_map_epoch(group.state.task_epoch());
  task.set_traffic_class(static_cast<uint32_t>(traffic_class));
  *task.mutable_destinations() = record.task_destinations();

  // The inventories of all but `parity_count` complete members contain every stripe. With fewer complete members, as
  // after a power cut, the inventories of all reachable members take their place.
  const SlotMask reachable_slots = get_all_slots(assessment.width) & ~assessment.unreachable_slots;
  SlotMask trusted_slots = reachable_slots & ~assessment.unreconciled_slots;
  uint32_t required_count = assessment.width - assessment.parity_count;
  if (count_slots(trusted_slots) < required_count) {
    trusted_slots = reachable_slots;
    required_count = count_slots(reachable_slots);
  }
  task.set_required_inventory_count(required_count);

  const auto add_source = [&](uint32_t slot, DriveId drive, bool is_trusted) {
    if (!state.get_drive(drive).is_up()) return;
    proto::GroupTask::Source& source = *task.add_sources();
    source.set_slot(slot);
    source.set_drive_id(drive);
    source.set_is_reconciled(is_trusted);
  };
  for (uint32_t slot = 0; slot < assessment.width; ++slot) {
    add_source(slot, record.drive_ids(slot), (trusted_slots & get_slot_bit(slot)) != 0);
  }
  for (const proto::SlotAssignment& member : record.former_members())
    add_source(member.slot(), member.drive_id(), false);
  return task;
}

Status check_task_result(const ManagerState& state, const ManagerState::Group& group,
                         const proto::GroupTaskResult& result) {
  // Redundancy does not wait for a shard. The replaced member stays a former one, and later tasks ask again.
  if (!result.failure().empty() &&
      !(result.has_undecided_stripes() && replaces_unreachable_member(state, *group.record))) {
    return {ErrorCode::kUnavailable, result.failure()};
  }
  const auto& destinations = group.record->task_destinations();
  if (result.usage_size() != destinations.size() || result.destination_incarnations_size() != destinations.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the result does not describe all {} destinations",
                      destinations.size());
  }
  for (int index = 0; index < destinations.size(); ++index) {
    const DriveId drive = destinations[index].drive_id();
    if (result.destination_incarnations(index) != state.get_drive(drive).server->state.incarnation()) {
      return make_error(ErrorCode::kStaleVersion, "the destination {} has restarted",
                        describe_drive(state.get_map(), drive));
    }
  }
  if (is_task_outdated(state, group) ||
      (has_restarted_drive(state, group) && !is_independent_of_restarts(state, group, result))) {
    return {ErrorCode::kStaleVersion, "one of its drives has restarted or is down"};
  }
  return {};
}

void cancel_task(const ManagerState::Group& group, StateUpdate& update) {
  proto::GroupRecord record = *group.record;
  proto::GroupState state = group.state;
  record.set_version(record.version() + 1);
  record.clear_task_destinations();
  state.set_is_task_rebalancing(false);
  update.put_group(std::move(record), std::move(state));
}

void replace_task(const ManagerState& state, const ManagerState::Group& group, const Destinations& destinations,
                  bool is_rebalancing, StateUpdate& update) {
  proto::GroupRecord record = *group.record;
  proto::GroupState group_state = group.state;
  if (group.has_task()) record.set_version(record.version() + 1);
  record.mutable_task_destinations()->Assign(destinations.begin(), destinations.end());
  group_state.set_task_epoch(update.get_epoch());
  group_state.set_is_task_rebalancing(is_rebalancing);
  record_unlisted_members(state, record, group_state);
  if (const UnverifiedSlots slots = get_unverified_slots(state, record, group_state);
      slots.unreconciled != 0 && slots.can_hide_stripe(record)) {
    group_state.set_stripe_check_epoch(update.get_epoch());
  }
  // An audit could not tell new stripes in the unlisted slots from the lost ones.
  if (group_state.unlisted_slots() != 0) record.set_is_closed(true);
  update.put_group(std::move(record), std::move(group_state));
}

void complete_task(const ManagerState& state, const ManagerState::Group& group, const proto::GroupTaskResult& result,
                   StateUpdate& update) {
  proto::GroupRecord record = *group.record;
  proto::GroupState group_state = group.state;
  group_state.set_unlisted_slots(get_remaining_unlisted_slots(group, result));
  if (record_uninventoried_holders(state, group, result, group_state) || replaces_uninventoried_holder(group, result))
    group_state.set_stripe_check_epoch(update.get_epoch());
  group_state.set_unavailable_stripe_count(std::max(
      result.unavailable_stripe_count(), result.has_undecided_stripes() ? group_state.unavailable_stripe_count() : 0));
  group_state.set_has_undecided_stripes(result.has_undecided_stripes());
  const bool may_lack_stripes = has_incomplete_stripes(group_state);
  const bool is_empty = !may_lack_stripes &&
                        std::ranges::all_of(result.usage(), [](const auto& usage) { return usage.classes().empty(); });
  const bool covers_all_slots = record.task_destinations_size() == record.drive_ids_size() ||
                                (is_empty && record.is_closed() && can_ignore_other_slots(state, record, result));
  if (covers_all_slots) release_unlisted_holders(state, result, group_state);

  auto& former_members = *record.mutable_former_members();
  for (const proto::SlotAssignment& destination : record.task_destinations()) {
    const proto::SlotAssignment member = make_assignment(destination.slot(), record.drive_ids(destination.slot()));
    if (member.drive_id() != destination.drive_id() && (may_lack_stripes || is_unlisted_holder(group_state, member))) {
      *former_members.Add() = member;
    }
    record.set_drive_ids(destination.slot(), destination.drive_id());
    group_state.set_complete_epochs(destination.slot(), group_state.task_epoch());
  }
  const bool is_whole = covers_all_slots && !may_lack_stripes && group_state.unlisted_slots() == 0;
  const auto is_released = [&](const proto::SlotAssignment& member) {
    return (is_whole && !is_unlisted_holder(group_state, member)) ||
           record.drive_ids(member.slot()) == member.drive_id();
  };
  former_members.erase(std::remove_if(former_members.begin(), former_members.end(), is_released), former_members.end());

  if (record.is_closed() && is_empty && is_whole && group_state.unlisted_holders().empty() &&
      group_state.stripe_check_epoch() == 0) {
    record.set_is_retired(true);
    record.clear_drive_ids();
    group_state.clear_complete_epochs();
  }
  record.set_version(record.version() + 1);
  record.clear_task_destinations();
  group_state.set_is_task_rebalancing(false);
  update.put_group(std::move(record), std::move(group_state));
}

void release_unlisted_slots(const ManagerState& state, const ManagerState::Group& group, StateUpdate& update) {
  if (group.state.unlisted_slots() == 0 || group.has_task()) return;
  for (int slot = 0; slot < group.record->drive_ids_size(); ++slot) {
    const bool is_unlisted = (group.state.unlisted_slots() & get_slot_bit(slot)) != 0;
    if (is_unlisted && may_take_pieces(state, state.get_drive(get_original_member(group, slot)))) return;
  }
  proto::GroupState group_state = group.state;
  group_state.clear_unlisted_slots();
  update.put_group(*group.record, std::move(group_state));
}

}  // namespace dcfs::manager
