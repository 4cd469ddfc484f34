#include "manager/audit/empty_group_auditor.h"

#include <algorithm>
#include <set>

#include "cluster/recovery/generation.h"

namespace dcfs::manager {
namespace {

constexpr SlotMask kAllSlots = ~SlotMask{0};

}  // namespace

EmptyGroupAuditor::EmptyGroupAuditor(const ManagerState& state, const GroupMonitor& monitor, StripeAuditor& auditor,
                                     EditCommitter commit_edit)
    : state_(state), monitor_(monitor), auditor_(auditor), commit_edit_(std::move(commit_edit)) {
  scope_.spawn(run_audits());
}

Task<> EmptyGroupAuditor::run_audits() {
  Duration last_duration = 0s;
  Duration previous_duration = 0s;
  while (true) {
    // One of the two may include a wait for a shard's leader.
    co_await sleep_for(get_audit_pause(std::min(last_duration, std::exchange(previous_duration, last_duration))));
    co_await release_unsurveyed_holders();
    const TimePoint start_time = get_time();
    const bool is_complete = (co_await count_lost_stripes()).is_ok() && (co_await release_absent_holders()).is_ok();
    last_duration = is_complete ? get_time() - start_time : 0s;
  }
}

// Only a recovery adds such stripes, and groups with them can retire until fsck has reported them to the members.
Task<Status> EmptyGroupAuditor::count_lost_stripes() {
  decltype(audited_generations_) generations;
  for (const auto& [id, record] : state_.get_map().get_raft_groups().get_records()) {
    if (record.generation().first_term() != 0)
      generations[id] = {record.generation().first_term(), record.awaits_check()};
  }
  if (state_.get_cluster().retired_stripe_count() == 0 && generations == audited_generations_) co_return Status();
  std::vector<GroupAudit> audits;
  uint64_t stripe_count = 0;
  for (GroupId id = 1; id <= state_.get_group_count(); ++id) {
    if (state_.get_group(id).record->is_retired()) audits.push_back({id, kAllSlots});
    if (audits.empty() || (audits.size() < kMaxGroupsPerAudit && id < state_.get_group_count())) continue;
    DCFS_CO_RETURN_IF_ERROR(co_await auditor_.count_stripes(audits));
    for (const GroupAudit& audit : std::exchange(audits, {})) stripe_count += audit.stripe_count;
  }
  if (stripe_count != state_.get_cluster().retired_stripe_count()) {
    co_await commit_edit_(
        [stripe_count](StateUpdate& update) { update.edit_cluster().set_retired_stripe_count(stripe_count); });
  }
  audited_generations_ = std::move(generations);
  co_return Status();
}

bool EmptyGroupAuditor::waits_only_for_absent_holders(GroupId id) const {
  const ManagerState::Group& group = state_.get_group(id);
  const auto is_out = [&](const proto::SlotAssignment& holder) {
    return state_.get_drive(holder.drive_id()).record->state() == proto::OUT;
  };
  return !group.state.unlisted_holders().empty() && group.record->is_closed() && !group.has_task() &&
         group.state.unlisted_slots() == 0 && monitor_.get_assessment(id).stripes.total == 0 &&
         std::ranges::all_of(group.state.unlisted_holders(), is_out);
}

// Garbage collection is on only after an fsck that needed none of their pieces. Should such a drive return, its survey
// lists it again.
std::vector<proto::SlotAssignment> EmptyGroupAuditor::list_needed_holders(GroupId id) const {
  const ManagerState::Group& group = state_.get_group(id);
  const bool is_settled =
      !group.has_task() && group.state.unlisted_slots() == 0 && group.state.stripe_check_epoch() == 0;
  std::vector<proto::SlotAssignment> holders(group.state.unlisted_holders().begin(),
                                             group.state.unlisted_holders().end());
  std::erase_if(holders, [&](const proto::SlotAssignment& holder) {
    const proto::DriveRecord& drive = *state_.get_drive(holder.drive_id()).record;
    return is_settled && drive.state() == proto::OUT && drive.awaits_survey();
  });
  return holders;
}

Task<> EmptyGroupAuditor::release_unsurveyed_holders() {
  if (is_garbage_collection_off(state_.get_map())) co_return;
  const auto has_unneeded_holder = [this](GroupId id) {
    return std::ssize(list_needed_holders(id)) < state_.get_group(id).state.unlisted_holders_size();
  };
  std::set<GroupId> groups;
  for (DriveId id = 1; id <= state_.get_drive_count(); ++id) {
    const ManagerState::Drive& drive = state_.get_drive(id);
    if (drive.record->awaits_survey() && drive.record->state() == proto::OUT)
      std::ranges::copy_if(drive.groups, std::inserter(groups, groups.end()), has_unneeded_holder);
  }
  if (groups.empty()) co_return;
  co_await commit_edit_([this, groups, has_unneeded_holder](StateUpdate& update) {
    if (is_garbage_collection_off(state_.get_map())) return;
    for (const GroupId id : groups) {
      if (update.is_full() || update.has_group(id) || !has_unneeded_holder(id)) continue;
      const ManagerState::Group& group = state_.get_group(id);
      const std::vector<proto::SlotAssignment> holders = list_needed_holders(id);
      proto::GroupState group_state = group.state;
      group_state.mutable_unlisted_holders()->Assign(holders.begin(), holders.end());
      update.put_group(*group.record, std::move(group_state));
    }
  });
}

Task<Status> EmptyGroupAuditor::release_absent_holders() {
  // Until fsck has run, the shards may not be all that there are.
  if (is_garbage_collection_off(state_.get_map())) co_return Status();
  const uint64_t epoch = state_.get_map().get_epoch();
  std::vector<GroupAudit> audits;
  for (GroupId id = 1; id <= state_.get_group_count() && audits.size() < kMaxGroupsPerAudit; ++id) {
    if (waits_only_for_absent_holders(id)) audits.push_back({id, kAllSlots});
  }
  if (audits.empty()) co_return Status();
  DCFS_CO_RETURN_IF_ERROR(co_await auditor_.count_stripes(audits));
  std::erase_if(audits, [](const GroupAudit& audit) { return audit.stripe_count > 0; });
  if (audits.empty()) co_return Status();
  co_await commit_edit_([this, audits, epoch](StateUpdate& update) {
    if (is_garbage_collection_off(state_.get_map())) return;
    for (const GroupAudit& audit : audits) {
      const ManagerState::Group& group = state_.get_group(audit.group);
      // A group that has changed during the audit may have been open.
      if (group.record->epoch() > epoch || update.is_full() || update.has_group(audit.group) ||
          !waits_only_for_absent_holders(audit.group)) {
        continue;
      }
      proto::GroupState group_state = group.state;
      group_state.clear_unlisted_holders();
      update.put_group(*group.record, std::move(group_state));
    }
  });
  co_return Status();
}

}  // namespace dcfs::manager
