#include <algorithm>
#include <set>

#include "cluster/generation.h"
#include "manager/leader.h"
#include "manager/task_rules.h"

// An edit below can lose against another one of the same record in its round, so each handler repeats it until the
// state shows its effect.
namespace dcfs::manager {
namespace {

bool is_listed(const proto::GroupRecord& record, const proto::SlotAssignment& holder) {
  return record.drive_ids(holder.slot()) == holder.drive_id() ||
         std::ranges::any_of(record.former_members(), [&](const proto::SlotAssignment& member) {
           return member.slot() == holder.slot() && member.drive_id() == holder.drive_id();
         });
}

// Makes the holders members of a retired group, and fills its other slots. Returns false if too few domains are up.
bool restore_members(const ManagerState& state, const proto::AdoptSlots::Group& request, proto::GroupRecord& record) {
  if (request.width() > state.get_drive_count() || request.parity_count() >= request.width()) return false;
  auto& members = *record.mutable_drive_ids();
  members.Resize(static_cast<int>(request.width()), 0);
  std::set<uint64_t> used_domains;
  const auto assign_drive = [&](DriveId& member, DriveId id) {
    if (member != 0 || id == 0 || id > state.get_drive_count()) return;
    const ManagerState::Drive& drive = state.get_drive(id);
    if (drive.is_up() && used_domains.insert(get_failure_domain(*drive.server->record)).second) member = id;
  };
  for (const proto::SlotAssignment& holder : request.holders()) {
    if (holder.slot() < request.width()) assign_drive(members[static_cast<int>(holder.slot())], holder.drive_id());
  }
  for (DriveId& member : members) {
    for (size_t count = 0; member == 0 && count < state.get_drive_count(); ++count) {
      assign_drive(member, 1 + (request.id() + count) % state.get_drive_count());
    }
  }
  record.set_parity_count(request.parity_count());
  record.set_is_retired(false);
  return std::ranges::count(members, 0) == 0;
}

// The new version cancels a running task, which does not know the holders. Returns false if it cannot list them.
bool adopt_holders(const ManagerState& state, const proto::AdoptSlots::Group& request, StateUpdate& update) {
  if (request.id() == 0 || request.id() > state.get_group_count() || update.has_group(request.id())) return false;
  const ManagerState::Group& group = state.get_group(request.id());
  proto::GroupRecord record = *group.record;
  proto::GroupState group_state = group.state;
  if (record.is_retired()) {
    if (!restore_members(state, request, record)) return false;
    group_state.mutable_complete_epochs()->Resize(record.drive_ids_size(), 0);
  }
  for (const proto::SlotAssignment& holder : request.holders()) {
    const bool is_valid = std::cmp_less(holder.slot(), record.drive_ids_size()) && holder.drive_id() != 0 &&
                          holder.drive_id() <= state.get_drive_count();
    if (!is_valid || is_listed(record, holder)) continue;
    *record.add_former_members() = holder;
    add_unlisted_holder(holder, group_state);
  }
  if (!group.record->is_retired() && record.former_members_size() == group.record->former_members_size()) return true;
  record.set_version(record.version() + 1);
  record.clear_task_destinations();
  group_state.set_is_task_rebalancing(false);
  update.put_group(std::move(record), std::move(group_state));
  return true;
}

}  // namespace

Leader::Answer<proto::RecordRecovery> Leader::handle(proto::RecordRecovery::Request request) {
  proto::RaftGroupRecord& record = *request.mutable_raft_group();
  if (record.id() == kManagerRaftGroup || record.leader_address().empty() ||
      record.generation().raft_group_id() != record.id()) {
    co_return make_error(ErrorCode::kInvalidArgument, "raft_group {} is not a shard with a leader and a generation",
                         record.id());
  }
  record.set_awaits_check(true);
  const auto is_recorded = [&] {
    const proto::RaftGroupRecord* current = state_.get_map().get_raft_groups().find(record.id());
    return current != nullptr && current->generation().first_term() >= record.generation().first_term();
  };
  if (!is_recorded()) queue_edit([request](StateUpdate& update) { update.add_event(request.description()); });
  while (!is_recorded()) {
    queue_edit([record](StateUpdate& update) { update.put_raft_group(record); });
    co_await wait_for_next_round();
  }
  co_return proto::RecordRecovery::Response();
}

Leader::Answer<proto::AdoptSlots> Leader::handle(proto::AdoptSlots::Request request) {
  if (!is_garbage_collection_off(state_.get_map())) {
    co_return Status(ErrorCode::kStaleVersion, "slots are adopted only between a recovery and fsck");
  }
  proto::AdoptSlots::Response response;
  for (int next_index = 0; next_index < request.groups_size();) {
    queue_edit([&](StateUpdate& update) {
      for (; next_index < request.groups_size() && !update.is_full(); ++next_index) {
        const proto::AdoptSlots::Group& group = request.groups(next_index);
        if (!adopt_holders(state_, group, update)) response.add_refused_group_ids(group.id());
      }
    });
    co_await wait_for_next_round();
  }
  co_return response;
}

Leader::Answer<proto::RecordCheck> Leader::handle(proto::RecordCheck::Request request) {
  const auto& records = state_.get_map().get_raft_groups().get_records();
  const auto is_due = [first_term = request.first_term()](const auto& entry) {
    return entry.second.awaits_check() && entry.second.generation().first_term() <= first_term;
  };
  if (std::ranges::any_of(records, is_due)) {
    queue_edit([](StateUpdate& update) { update.add_event("fsck has run: garbage collection is on again"); });
  }
  while (std::ranges::any_of(records, is_due)) {
    queue_edit([&records, is_due](StateUpdate& update) {
      for (const auto& entry : records) {
        if (!is_due(entry)) continue;
        proto::RaftGroupRecord record = entry.second;
        record.clear_awaits_check();
        update.put_raft_group(std::move(record));
      }
    });
    co_await wait_for_next_round();
  }
  co_return proto::RecordCheck::Response();
}

}  // namespace dcfs::manager
