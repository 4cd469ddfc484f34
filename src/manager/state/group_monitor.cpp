#include "manager/state/group_monitor.h"

#include <algorithm>
#include <bit>

#include "cluster/map/racks.h"

namespace dcfs::manager {
namespace {

constexpr size_t kAssessmentBatchSize = 4096;

bool is_member(const proto::GroupRecord& record, uint32_t slot, DriveId drive) {
  return std::cmp_less(slot, record.drive_ids_size()) && record.drive_ids(slot) == drive;
}

bool is_assigned(const proto::GroupRecord& record, uint32_t slot, DriveId drive) {
  return is_member(record, slot, drive) ||
         std::ranges::any_of(record.task_destinations(), [&](const proto::SlotAssignment& destination) {
           return destination.slot() == slot && destination.drive_id() == drive;
         });
}

// A slot that is reachable but not verified removes redundancy, but never makes a stripe unreadable.
uint32_t count_lost_pieces(SlotMask slots, const GroupAssessment& assessment) {
  const uint32_t unreachable_count = std::popcount(slots & assessment.unreachable_slots);
  const uint32_t unverified_count = std::popcount(slots & assessment.unreconciled_slots);
  return std::max(unreachable_count, std::min<uint32_t>(unreachable_count + unverified_count, assessment.parity_count));
}

void count_stripes(int64_t stripe_count, uint32_t lost_count, GroupAssessment& assessment) {
  if (stripe_count <= 0 || lost_count == 0) return;
  StripeCounts& counts = assessment.stripes;
  if (lost_count > assessment.parity_count) {
    counts.unavailable += stripe_count;
  } else {
    (lost_count == 1 ? counts.one_piece_lost : counts.two_pieces_lost) += stripe_count;
    if (lost_count == assessment.parity_count) counts.without_spare += stripe_count;
    assessment.readable_health = std::max(assessment.readable_health, get_health(lost_count, assessment.parity_count));
  }
  assessment.health = std::max(assessment.health, get_health(lost_count, assessment.parity_count));
}

int64_t count_deferred_stripes(const GroupAssessment& assessment) {
  const bool is_deferred =
      std::popcount(assessment.unreachable_slots) > assessment.parity_count && assessment.out_slots == 0;
  return is_deferred ? assessment.stripes.without_spare : 0;
}

}  // namespace

Health get_health(uint32_t lost_count, uint32_t tolerated_count) {
  if (lost_count == 0) return proto::GetClusterStatus::HEALTHY;
  if (lost_count < tolerated_count) return proto::GetClusterStatus::DEGRADED;
  return lost_count == tolerated_count ? proto::GetClusterStatus::CRITICAL : proto::GetClusterStatus::UNAVAILABLE;
}

GroupMonitor::GroupMonitor(const ManagerState& state, Listener listener)
    : state_(state), listener_(std::move(listener)), groups_(state.get_group_count()) {
  for (GroupId group = 1; group <= state.get_group_count(); ++group) mark_changed(group, true);
}

void GroupMonitor::observe_change(const proto::StateChange& change) {
  groups_.resize(state_.get_group_count());
  for (const proto::GroupRecord& record : change.map().groups()) {
    std::erase_if(groups_[record.id() - 1].reports,
                  [&](const SlotReport& report) { return !is_assigned(record, report.slot, report.drive); });
    mark_changed(record.id(), true);
  }
  if (const uint64_t limit = state_.get_settings().max_pieces_per_rack;
      std::exchange(max_pieces_per_rack_, limit) != limit) {
    for (GroupId group = 1; group <= groups_.size(); ++group) mark_changed(group, true);
  }
  const auto mark_drive = [&](DriveId drive) {
    for (const GroupId group : state_.get_drive(drive).groups) mark_changed(group, true);
  };
  for (const proto::DriveState& drive : change.drives()) mark_drive(drive.id());
  for (const proto::ServerState& server : change.servers()) {
    std::ranges::for_each(state_.find_server(server.id())->drives, mark_drive);
  }
}

void GroupMonitor::observe_usage(DriveId drive, const proto::SlotUsage& usage) {
  if (usage.group_id() == 0 || usage.group_id() > groups_.size()) return;
  const proto::GroupRecord& record = *state_.get_group(usage.group_id()).record;
  if (!is_assigned(record, usage.slot(), drive)) return;
  std::vector<SlotReport>& reports = groups_[usage.group_id() - 1].reports;
  std::erase_if(reports,
                [&](const SlotReport& report) { return report.drive == drive && report.slot == usage.slot(); });
  reports.reserve(record.drive_ids_size());
  SlotReport report{.drive = drive,
                    .slot = usage.slot(),
                    .damaged_piece_count = static_cast<uint32_t>(usage.damaged_piece_count()),
                    .client_read_bytes = static_cast<float>(usage.client_read_bytes())};
  for (const proto::StripeClassUsage& entry : usage.classes()) {
    report.slot_mask = entry.slot_mask();
    report.piece_count = entry.piece_count();
    report.released_piece_count = entry.released_piece_count();
    report.piece_bytes = static_cast<int64_t>(entry.piece_bytes());
    reports.push_back(std::exchange(report, {.drive = drive, .slot = usage.slot()}));
  }
  if (report.damaged_piece_count > 0) reports.push_back(report);
  mark_changed(usage.group_id(), usage.damaged_piece_count() > 0 || record.is_closed() ||
                                     get_assessment(usage.group_id()).hidden_slots != 0);
}

void GroupMonitor::forget_usage(DriveId drive) {
  for (const GroupId group : state_.get_drive(drive).groups) {
    const auto is_from_drive = [&](const SlotReport& report) { return report.drive == drive; };
    if (std::erase_if(groups_[group - 1].reports, is_from_drive) > 0) mark_changed(group, false);
  }
}

std::vector<GroupAudit> GroupMonitor::list_audits(size_t max_count) const {
  std::vector<GroupAudit> audits;
  for (const bool is_audited : {false, true}) {
    for (const auto& [group, stripe_count] : hidden_stripe_counts_) {
      if (audits.size() == max_count) return audits;
      if (stripe_count.has_value() != is_audited) continue;
      audits.push_back({group, get_assessment(group).hidden_slots, stripe_count.value_or(0)});
    }
  }
  return audits;
}

void GroupMonitor::observe_audit(const GroupAudit& audit) {
  if (get_assessment(audit.group).hidden_slots != audit.slots) return;
  if (std::exchange(hidden_stripe_counts_.at(audit.group), audit.stripe_count) != audit.stripe_count) {
    mark_changed(audit.group, true);
  }
}

void GroupMonitor::observe_missing_stripes(GroupId group, int64_t stripe_count) {
  const auto entry = missing_stripe_counts_.find(group);
  if (entry == missing_stripe_counts_.end()) return;
  if (std::exchange(entry->second, stripe_count) != stripe_count) mark_changed(group, true);
}

void GroupMonitor::mark_changed(GroupId group, bool is_awaited) {
  Group& entry = groups_[group - 1];
  if (is_awaited) {
    if (!std::exchange(entry.is_awaited, true)) awaited_groups_.push_back(group);
  } else if ((entry.assessment.unreachable_slots | entry.assessment.damaged_slots) != 0) {
    if (!std::exchange(entry.is_degraded, true)) degraded_groups_.push_back(group);
  } else if (!std::exchange(entry.is_reported, true)) {
    reported_groups_.push_back(group);
  }
}

void GroupMonitor::assess_changed_groups() {
  const auto assess_last_group = [&](std::vector<GroupId>& groups, bool Group::* is_listed) {
    const GroupId id = groups.back();
    groups.pop_back();
    groups_[id - 1].*is_listed = false;
    assess_group(id);
    return id;
  };
  for (size_t count = 0; count < kAssessmentBatchSize && has_backlog(); ++count) {
    if (!is_current()) {
      listener_(assess_last_group(awaited_groups_, &Group::is_awaited));
    } else if (has_loss_backlog()) {
      assess_last_group(degraded_groups_, &Group::is_degraded);
    } else {
      assess_last_group(reported_groups_, &Group::is_reported);
    }
  }
}

void GroupMonitor::assess_group(GroupId group) {
  Group& entry = groups_[group - 1];
  add_to_totals(entry.assessment, -1);
  const SlotMask old_hidden_slots = entry.assessment.hidden_slots;
  entry.assessment = assess_members(state_.get_group(group));
  if (entry.assessment.hidden_slots != old_hidden_slots) hidden_stripe_counts_.erase(group);
  const std::optional<int64_t> hidden_count =
      entry.assessment.hidden_slots == 0 ? std::nullopt : hidden_stripe_counts_[group];
  entry.assessment.is_audited = hidden_count.has_value();
  const bool awaits_check = state_.get_group(group).state.stripe_check_epoch() != 0;
  if (!awaits_check) missing_stripe_counts_.erase(group);
  entry.assessment.awaits_stripe_count = awaits_check && !missing_stripe_counts_[group].has_value();
  const auto stored_count = static_cast<int64_t>(state_.get_group(group).state.missing_stripe_count());
  const int64_t missing_count = awaits_check ? missing_stripe_counts_[group].value_or(stored_count) : 0;
  assess_stripes(state_.get_group(group), entry.reports, hidden_count.value_or(0) + missing_count, entry.assessment);
  add_to_totals(entry.assessment, 1);
  if (count_deferred_stripes(entry.assessment) > 0) {
    deferred_groups_.insert(group);
  } else {
    deferred_groups_.erase(group);
  }
  if (entry.assessment.is_open && entry.assessment.is_misplaced) {
    open_misplaced_groups_.insert(group);
  } else {
    open_misplaced_groups_.erase(group);
  }
}

GroupAssessment GroupMonitor::assess_members(const ManagerState::Group& group) const {
  const proto::GroupRecord& record = *group.record;
  GroupAssessment assessment;
  assessment.width = record.drive_ids_size();
  assessment.parity_count = record.parity_count();
  assessment.max_members_per_rack = get_max_members_per_rack(
      record, [&](DriveId drive) -> const proto::ServerRecord& { return *state_.get_drive(drive).server->record; });
  assessment.is_misplaced = max_pieces_per_rack_ > 0 && assessment.max_members_per_rack > max_pieces_per_rack_;
  assessment.is_open = !record.is_closed() && !record.is_retired();
  assessment.is_writable = assessment.is_open && !group.has_task() && !assessment.is_misplaced;
  for (uint32_t slot = 0; slot < assessment.width; ++slot) {
    const ManagerState::Drive& drive = state_.get_drive(record.drive_ids(slot));
    const SlotMask bit = get_slot_bit(slot);
    if (!drive.is_up()) {
      assessment.unreachable_slots |= bit;
    } else if (drive.state.restart_epoch() > group.state.complete_epochs(slot)) {
      assessment.unreconciled_slots |= bit;
    }
    if (drive.record->state() == proto::OUT) assessment.out_slots |= bit;
    if (drive.is_on_probation()) assessment.probation_slots |= bit;
    if (drive.is_leaving()) assessment.leaving_slots |= bit;
    assessment.is_writable &= drive.is_up() && drive.record->accepts_writes();
  }
  for (const proto::SlotAssignment& holder : group.state.unlisted_holders()) {
    assessment.has_reachable_holder |= state_.get_drive(holder.drive_id()).is_up();
    assessment.has_failed_holder |= is_unneeded_failed_holder(state_, group.state, holder);
  }
  assessment.hidden_slots = group.state.unlisted_slots();
  if (std::popcount(assessment.unreachable_slots) > assessment.parity_count) {
    assessment.hidden_slots |= assessment.unreachable_slots;
  }
  return assessment;
}

// Each slot of a class holds one piece of each of its stripes, but reports lag and pieces can be missing, so the class
// has as many stripes as its fullest slot. An unreachable slot misses deletions and counts only if no other is left,
// until an audit replaces it.
std::vector<GroupMonitor::StripeClass> GroupMonitor::merge_classes(const proto::GroupRecord& record,
                                                                   const std::vector<SlotReport>& reports,
                                                                   const GroupAssessment& assessment) {
  const SlotMask unreachable_slots = assessment.unreachable_slots;
  std::vector<StripeClass> merged;
  for (const SlotReport& report : reports) {
    if (!is_member(record, report.slot, report.drive)) continue;
    const bool is_unreachable = (unreachable_slots & get_slot_bit(report.slot)) != 0;
    const StripeClass entry{report.slot_mask, report.piece_count, report.piece_bytes,
                            int64_t{report.piece_count} - report.released_piece_count};
    if (is_unreachable && (assessment.is_audited || (entry.slot_mask & ~unreachable_slots) != 0)) continue;
    const auto position = std::ranges::lower_bound(merged, entry.slot_mask, {}, &StripeClass::slot_mask);
    if (position == merged.end() || position->slot_mask != entry.slot_mask) {
      merged.insert(position, entry);
      continue;
    }
    const int64_t live_count = std::max(position->live_piece_count, entry.live_piece_count);
    if (entry.piece_count > position->piece_count) *position = entry;
    position->live_piece_count = live_count;
  }
  return merged;
}

void GroupMonitor::assess_stripes(const ManagerState::Group& group, const std::vector<SlotReport>& reports,
                                  int64_t hidden_count, GroupAssessment& assessment) {
  if (assessment.width == 0) return;
  StripeCounts& counts = assessment.stripes;
  for (const StripeClass& entry : merge_classes(*group.record, reports, assessment)) {
    counts.total += entry.piece_count;
    counts.released += entry.piece_count - entry.live_piece_count;
    count_stripes(entry.live_piece_count, count_lost_pieces(entry.slot_mask, assessment), assessment);
    assessment.slot_bytes += entry.piece_bytes * std::popcount(entry.slot_mask);
    assessment.slot_piece_count += entry.piece_count * std::popcount(entry.slot_mask);
    const int lost_count = std::popcount(entry.slot_mask & assessment.unreachable_slots);
    assessment.lost_bytes += entry.piece_bytes * lost_count;
    // No task rebuilds a released stripe. Reports omit their size, so they are taken to have the mean.
    const int64_t released_bytes =
        entry.piece_bytes / std::max<int64_t>(entry.piece_count, 1) * (entry.piece_count - entry.live_piece_count);
    if (lost_count <= assessment.parity_count && entry.live_piece_count > 0)
      assessment.rebuildable_bytes += (entry.piece_bytes - released_bytes) * lost_count;
    assessment.leaving_bytes +=
        entry.piece_bytes * std::popcount(entry.slot_mask & assessment.leaving_slots & ~assessment.unreachable_slots);
    assessment.data_bytes += entry.piece_bytes * std::max(0, std::popcount(entry.slot_mask) - assessment.parity_count);
  }
  assessment.slot_bytes /= assessment.width;
  assessment.slot_piece_count /= assessment.width;

  int64_t damaged_count = 0;
  for (const SlotReport& report : reports) {
    const SlotMask bit = get_slot_bit(report.slot);
    if (!is_member(*group.record, report.slot, report.drive) || (assessment.unreachable_slots & bit) != 0) continue;
    assessment.client_read_bytes += static_cast<uint64_t>(report.client_read_bytes);
    damaged_count += report.damaged_piece_count;
    if (report.damaged_piece_count > 0) assessment.damaged_slots |= bit;
  }
  // Reports do not say which stripes are damaged. They are taken to be distinct and otherwise intact.
  const auto unavailable_count = static_cast<int64_t>(group.state.unavailable_stripe_count());
  count_stripes(unavailable_count - counts.unavailable, assessment.parity_count + 1, assessment);
  const int64_t intact_count = counts.total - counts.one_piece_lost - counts.two_pieces_lost - counts.unavailable;
  count_stripes(std::min(damaged_count, intact_count), 1, assessment);
  counts.total += hidden_count;
  count_stripes(hidden_count, assessment.parity_count + 1, assessment);
  if (assessment.hidden_slots != 0 && !assessment.is_audited) assessment.health = proto::GetClusterStatus::UNAVAILABLE;

  // Reports lag, so a group that looks empty is not redundant either until the task that is due has confirmed it.
  const bool is_task_due = assessment.unreconciled_slots != 0 || group.state.has_undecided_stripes() ||
                           (assessment.out_slots != 0 && group.has_task()) ||
                           (assessment.has_reachable_holder && assessment.unreachable_slots == 0);
  const bool awaits_check = group.state.stripe_check_epoch() != 0;
  if (is_task_due || awaits_check) assessment.health = std::max(assessment.health, proto::GetClusterStatus::DEGRADED);
  // A check lasts for as long as it finds stripes without a piece.
  if (is_task_due || (awaits_check && group.state.missing_stripe_count() == 0))
    assessment.readable_health = std::max(assessment.readable_health, proto::GetClusterStatus::DEGRADED);
  const Health member_health =
      get_health(count_lost_pieces(get_all_slots(assessment.width), assessment), assessment.parity_count);
  assessment.full_group_health = std::max(assessment.health, member_health);
}

int64_t GroupMonitor::sum_reported_bytes(GroupId group, DriveId drive) const {
  int64_t piece_bytes = 0;
  for (const SlotReport& report : groups_[group - 1].reports)
    piece_bytes += report.drive == drive ? report.piece_bytes : 0;
  return piece_bytes;
}

void GroupMonitor::add_to_totals(const GroupAssessment& assessment, int sign) {
  if (assessment.width == 0) return;
  totals_.stripes.total += sign * assessment.stripes.total;
  totals_.stripes.released += sign * assessment.stripes.released;
  totals_.stripes.one_piece_lost += sign * assessment.stripes.one_piece_lost;
  totals_.stripes.two_pieces_lost += sign * assessment.stripes.two_pieces_lost;
  totals_.stripes.unavailable += sign * assessment.stripes.unavailable;
  totals_.lost_bytes += sign * assessment.lost_bytes;
  totals_.rebuildable_bytes += sign * assessment.rebuildable_bytes;
  totals_.leaving_bytes += sign * assessment.leaving_bytes;
  totals_.deferred_stripe_count += sign * count_deferred_stripes(assessment);
  if (assessment.hidden_slots != 0 && !assessment.is_audited) totals_.unaudited_group_count += sign;
  if (assessment.awaits_stripe_count) totals_.uncounted_group_count += sign;
  totals_.group_counts_by_health[assessment.health] += sign;
  totals_.group_counts_by_full_group_health[assessment.full_group_health] += sign;
  ShapeCounts& counts = totals_.shapes[{assessment.width, assessment.parity_count}];
  counts.group_count += sign;
  counts.group_counts_by_members_per_rack[assessment.max_members_per_rack] += sign;
  counts.stripe_count += sign * assessment.stripes.total;
  counts.raw_bytes += sign * assessment.slot_bytes * assessment.width;
  counts.data_bytes += sign * assessment.data_bytes;
  if (assessment.is_misplaced) counts.misplaced_stripe_count += sign * assessment.stripes.total;
  if (assessment.is_open) counts.open_count += sign;
  if (assessment.is_writable) counts.writable_count += sign;
}

Health GroupMonitor::get_worst_health(bool assumes_full_groups,
                                      std::span<const GroupId> groups_with_ignored_losses) const {
  auto group_counts = totals_.group_counts_by_health;
  for (const GroupId group : groups_with_ignored_losses) {
    --group_counts[get_assessment(group).health];
    ++group_counts[get_assessment(group).readable_health];
  }
  if (assumes_full_groups) group_counts = totals_.group_counts_by_full_group_health;
  int health = proto::GetClusterStatus::Health_MAX;
  while (health > 0 && group_counts[health] == 0) --health;
  return static_cast<Health>(health);
}

}  // namespace dcfs::manager
