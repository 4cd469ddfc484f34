#include "manager/audit/drive_surveyor.h"

#include <algorithm>
#include <set>

#include "common/timeouts.h"
#include "manager/audit/holder_promotion.h"
#include "manager/rebuild/task_rules.h"
#include "proto/recovery.pb.h"

namespace dcfs::manager {
namespace {

constexpr size_t kConcurrentSurveyCount = 32;
constexpr Duration kSurveyTimeout = 10min;
// A survey lists every piece, so one that fails is repeated after this many times its duration.
constexpr int kPauseFactor = 10;
constexpr Duration kMaxPause = 1min;
constexpr Duration kPromotionInterval = 1s;

// The slots of one group that drives hold and the table does not list.
struct UnlistedSlots {
  uint32_t width = 0;
  uint32_t parity_count = 0;
  std::vector<proto::SlotAssignment> holders;
};

bool is_survey_due(const ManagerState::Drive& drive) { return drive.record->awaits_survey() && drive.is_up(); }

// Makes the holders members of a retired group, and fills its other slots. A drive that is not up counts as lost
// there, and so serves only if too few domains are up. Returns false if too few are known.
bool restore_members(const ManagerState& state, const UnlistedSlots& slots, proto::GroupRecord& record) {
  if (slots.width > state.get_drive_count() || slots.parity_count >= slots.width) return false;
  auto& members = *record.mutable_drive_ids();
  members.Resize(static_cast<int>(slots.width), 0);
  std::set<uint64_t> used_domains;
  const auto assign_drive = [&](DriveId& member, DriveId id, bool must_be_up) {
    if (member != 0) return;
    const ManagerState::Drive& drive = state.get_drive(id);
    if ((drive.is_up() || !must_be_up) && used_domains.insert(get_failure_domain(*drive.server->record)).second)
      member = id;
  };
  for (const proto::SlotAssignment& holder : slots.holders) {
    if (holder.slot() < slots.width)
      assign_drive(members[static_cast<int>(holder.slot())], holder.drive_id(), /*must_be_up=*/true);
  }
  for (const bool must_be_up : {true, false}) {
    for (DriveId& member : members) {
      for (size_t count = 0; member == 0 && count < state.get_drive_count(); ++count) {
        assign_drive(member, 1 + (record.id() + count) % state.get_drive_count(), must_be_up);
      }
    }
  }
  record.set_parity_count(slots.parity_count);
  record.set_is_retired(false);
  return std::ranges::count(members, 0) == 0;
}

// The new version cancels a running task, which does not know the holders.
void put_new_version(proto::GroupRecord record, proto::GroupState group_state, StateUpdate& update) {
  record.set_version(record.version() + 1);
  record.clear_task_destinations();
  group_state.set_is_task_rebalancing(false);
  update.put_group(std::move(record), std::move(group_state));
}

// Returns false if it cannot list all holders.
bool adopt_holders(const ManagerState& state, GroupId id, const UnlistedSlots& slots, StateUpdate& update) {
  if (update.has_group(id)) return false;
  const ManagerState::Group& group = state.get_group(id);
  proto::GroupRecord record = *group.record;
  proto::GroupState group_state = group.state;
  if (record.is_retired()) {
    if (!restore_members(state, slots, record)) return false;
    group_state.mutable_complete_epochs()->Resize(record.drive_ids_size(), 0);
  }
  for (const proto::SlotAssignment& holder : slots.holders) {
    if (std::cmp_greater_equal(holder.slot(), record.drive_ids_size())) return false;
    if (!is_listed(record, holder)) add_former_member(holder, record, group_state);
  }
  promote_former_members(state, record, group_state);
  put_new_version(std::move(record), std::move(group_state), update);
  return true;
}

// Returns false if no former member can help the group to a task. It changes nothing without `update`.
bool promote_holders(const ManagerState& state, GroupId id, StateUpdate* update) {
  const ManagerState::Group& group = state.get_group(id);
  if (group.record->former_members().empty() || !exceeds_parity_count(state, *group.record)) return false;
  proto::GroupRecord record = *group.record;
  proto::GroupState group_state = group.state;
  if (!promote_former_members(state, record, group_state)) return false;
  if (update == nullptr) return true;
  // No audit of the hidden slots counts the stripes that the new members lack.
  group_state.set_stripe_check_epoch(update->get_epoch());
  put_new_version(std::move(record), std::move(group_state), *update);
  return true;
}

// Group ids are dense, and a recovery that saw no piece of the newest groups has not reserved theirs.
void add_retired_groups(const ManagerState& state, GroupId last_id, StateUpdate& update) {
  for (GroupId id = state.get_group_count(); id < last_id && !update.is_full();) {
    id = update.allocate_group_id();
    proto::GroupRecord record;
    record.set_id(id);
    record.set_version(update.get_epoch());
    record.set_is_closed(true);
    record.set_is_retired(true);
    proto::GroupState group_state;
    group_state.set_id(id);
    update.put_group(std::move(record), std::move(group_state));
  }
}

void add_unlisted_slots(const ManagerState& state, DriveId drive, const proto::SurveyDrives::Drive& survey,
                        std::map<GroupId, UnlistedSlots>& groups) {
  for (const proto::SurveyDrives::Slot& slot : survey.slots()) {
    const GroupId id = slot.group_id();
    const proto::SlotAssignment holder = make_assignment(slot.slot(), drive);
    if (id == 0 || (id <= state.get_group_count() && is_listed(*state.get_group(id).record, holder))) continue;
    groups.try_emplace(id, slot.group_width(), slot.parity_count()).first->second.holders.push_back(holder);
  }
}

}  // namespace

DriveSurveyor::DriveSurveyor(ClusterClient& cluster, const ManagerState& state, StripeAuditor& auditor,
                             Callbacks callbacks)
    : cluster_(cluster), state_(state), auditor_(auditor), callbacks_(std::move(callbacks)) {
  scope_.spawn(run_surveys());
  scope_.spawn(run_promotions());
}

// A member can turn out to be lost only after the holders of its slot were listed.
Task<> DriveSurveyor::run_promotions() {
  for (uint64_t epoch = 0;;) {
    co_await sleep_for(kPromotionInterval);
    if (std::exchange(epoch, state_.get_map().get_epoch()) == state_.get_map().get_epoch()) continue;
    std::set<GroupId> groups;
    for (DriveId id = 1; id <= state_.get_drive_count(); ++id) {
      if (state_.get_drive(id).is_up()) continue;
      for (const GroupId group : state_.get_drive(id).groups) {
        if (promote_holders(state_, group, nullptr)) groups.insert(group);
      }
      co_await yield_if_due();
    }
    for (auto group = groups.begin(); group != groups.end();) {
      co_await callbacks_.commit_edit([&](StateUpdate& update) {
        for (; group != groups.end() && !update.is_full(); ++group) {
          if (!update.has_group(*group)) promote_holders(state_, *group, &update);
        }
      });
    }
  }
}

Task<std::vector<GroupId>> DriveSurveyor::list_unreferenced_groups(std::vector<GroupAudit> audits) {
  std::vector<GroupId> groups;
  if (audits.empty() || !(co_await auditor_.count_stripes(audits)).is_ok()) co_return groups;
  for (const GroupAudit& audit : audits) {
    if (audit.stripe_count == 0) groups.push_back(audit.group);
  }
  co_return groups;
}

Task<> DriveSurveyor::run_surveys() {
  while (true) {
    co_await sleep_for(timeouts::kRetryDelay);
    std::vector<DriveId> drives;
    for (const auto& [id, server] : state_.get_servers()) {
      const auto drive =
          std::ranges::find_if(server.drives, [&](DriveId other) { return is_survey_due(state_.get_drive(other)); });
      if (drive != server.drives.end()) drives.push_back(*drive);
    }
    const TimePoint start_time = get_time();
    bool is_complete = true;
    for (size_t first = 0; first < drives.size(); first += kConcurrentSurveyCount) {
      const size_t count = std::min(kConcurrentSurveyCount, drives.size() - first);
      is_complete &= co_await survey_servers(std::span(drives).subspan(first, count));
    }
    if (!is_complete) co_await sleep_for(std::min(kMaxPause, kPauseFactor * (get_time() - start_time)));
  }
}

Task<bool> DriveSurveyor::survey_servers(std::span<const DriveId> drives) {
  std::vector<Task<Result<proto::SurveyDrives::Response>>> calls;
  for (const DriveId drive : drives) {
    calls.push_back(router_.call_drive<proto::SurveyDrives>(
        cluster_, drive, make_request_with_level<proto::SurveyDrives>(), kSurveyTimeout));
  }
  const auto replies = co_await when_all(std::move(calls));

  bool is_complete = true;
  std::set<DriveId> surveyed_drives;
  std::map<GroupId, UnlistedSlots> groups;
  bool has_unknown_shard = false;
  for (size_t index = 0; index < drives.size(); ++index) {
    is_complete &= replies[index].is_ok();
    if (!replies[index].is_ok()) continue;
    for (const StripeId stripe : replies[index]->last_stripe_ids())
      has_unknown_shard |= get_owner_shard(stripe) >= state_.get_map().get_shard_count();
    const auto& surveys = replies[index]->drives();
    for (const DriveId id : state_.get_drive(drives[index]).server->drives) {
      const ManagerState::Drive& drive = state_.get_drive(id);
      const auto survey = std::ranges::find(surveys, drive.record->format_id(), &proto::SurveyDrives::Drive::format_id);
      if (!is_survey_due(drive) || survey == surveys.end()) continue;
      surveyed_drives.insert(id);
      add_unlisted_slots(state_, id, *survey, groups);
    }
  }

  while (!groups.empty() && state_.get_group_count() < groups.rbegin()->first) {
    co_await callbacks_.commit_edit(
        [&](StateUpdate& update) { add_retired_groups(state_, groups.rbegin()->first, update); });
  }
  // A retired group that is wider than the known failure domains cannot be listed. Its pieces may be garbage.
  std::vector<GroupAudit> audits;
  for (const auto& [id, slots] : groups) {
    proto::GroupRecord record = *state_.get_group(id).record;
    if (!has_unknown_shard && audits.size() < kMaxGroupsPerAudit && record.is_retired() &&
        !restore_members(state_, slots, record))
      audits.push_back({id, get_all_slots(slots.width)});
  }
  for (const GroupId id : co_await list_unreferenced_groups(std::move(audits))) groups.erase(id);
  for (auto group = groups.begin(); group != groups.end();) {
    co_await callbacks_.commit_edit([&](StateUpdate& update) {
      for (; group != groups.end() && !update.is_full(); ++group) {
        if (adopt_holders(state_, group->first, group->second, update)) continue;
        is_complete = false;
        for (const proto::SlotAssignment& holder : group->second.holders) surveyed_drives.erase(holder.drive_id());
      }
    });
  }
  for (const DriveId drive : surveyed_drives) callbacks_.end_survey(drive);
  co_return is_complete;
}

}  // namespace dcfs::manager
