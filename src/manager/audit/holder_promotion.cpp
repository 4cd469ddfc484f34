#include "manager/audit/holder_promotion.h"

#include <algorithm>
#include <set>

#include "manager/rebuild/task_rules.h"

namespace dcfs::manager {
namespace {

// A maximum matching of the slots with the failure domains of their holders.
class MemberMatcher {
 public:
  MemberMatcher(const ManagerState& state, const proto::GroupRecord& record, const proto::GroupState& group_state)
      : state_(state),
        record_(record),
        group_state_(group_state),
        members_(record.drive_ids().begin(), record.drive_ids().end()) {}

  std::vector<DriveId> choose_members() {
    for (int slot = 0; slot < record_.drive_ids_size(); ++slot) {
      if (is_member_lost(slot)) members_[slot] = 0;
    }
    for (uint32_t slot = 0; slot < members_.size(); ++slot) {
      visited_domains_.clear();
      if (members_[slot] == 0) fill_slot(slot);
    }
    // A lost member stays, unless a holder has taken its domain. One that was displaced then takes its slot.
    const auto has_free_domain = [&](DriveId id) { return !find_occupied_slot(id); };
    for (int slot = 0; slot < record_.drive_ids_size(); ++slot) {
      if (members_[slot] == 0 && has_free_domain(record_.drive_ids(slot))) members_[slot] = record_.drive_ids(slot);
    }
    for (DriveId& member : members_) {
      if (member != 0) continue;
      const auto displaced = std::ranges::find_if(record_.drive_ids(), has_free_domain);
      // Only if two members share a domain.
      if (displaced == record_.drive_ids().end()) return {record_.drive_ids().begin(), record_.drive_ids().end()};
      member = *displaced;
    }
    return members_;
  }

 private:
  // A member that is only down, and had every piece, is a better source than a drive that may be stale.
  bool is_member_lost(int slot) const {
    const proto::DriveRecord& member = *state_.get_drive(record_.drive_ids(slot)).record;
    if (member.state() != proto::DOWN) return member.state() == proto::OUT;
    const bool may_lack_pieces = group_state_.complete_epochs(slot) == 0 || has_incomplete_stripes(group_state_) ||
                                 group_state_.missing_stripe_count() > 0;
    return member.awaits_survey() || (may_lack_pieces && exceeds_parity_count(state_, record_));
  }

  uint64_t get_domain(DriveId id) const { return get_failure_domain(*state_.get_drive(id).server->record); }

  std::optional<uint32_t> find_occupied_slot(DriveId drive) const {
    const auto occupant =
        std::ranges::find_if(members_, [&](DriveId id) { return id != 0 && get_domain(id) == get_domain(drive); });
    return occupant == members_.end() ? std::nullopt : std::optional<uint32_t>(occupant - members_.begin());
  }

  // A member that is up gives way only if its own slot has another holder, and the group cannot be rebuilt otherwise.
  bool fill_slot(uint32_t slot) {
    for (const proto::SlotAssignment& holder : record_.former_members()) {
      const DriveId drive = holder.drive_id();
      if (holder.slot() != slot || !state_.get_drive(drive).is_up() ||
          !visited_domains_.insert(get_domain(drive)).second)
        continue;
      const std::optional<uint32_t> other_slot = find_occupied_slot(drive);
      if (other_slot && !(exceeds_parity_count(state_, record_) && state_.get_drive(members_[*other_slot]).is_up() &&
                          fill_slot(*other_slot)))
        continue;
      members_[slot] = drive;
      return true;
    }
    return false;
  }

  const ManagerState& state_;
  const proto::GroupRecord& record_;
  const proto::GroupState& group_state_;
  std::vector<DriveId> members_;  // 0 for a slot without one.
  std::set<uint64_t> visited_domains_;
};

}  // namespace

bool exceeds_parity_count(const ManagerState& state, const proto::GroupRecord& record) {
  const auto is_unreachable = [&](DriveId id) { return !state.get_drive(id).is_up(); };
  return std::ranges::count_if(record.drive_ids(), is_unreachable) > record.parity_count();
}

bool promote_former_members(const ManagerState& state, proto::GroupRecord& record, proto::GroupState& group_state) {
  const std::vector<DriveId> members = MemberMatcher(state, record, group_state).choose_members();
  if (std::ranges::equal(members, record.drive_ids())) return false;
  for (int slot = 0; slot < record.drive_ids_size(); ++slot) {
    const proto::SlotAssignment displaced = make_assignment(slot, record.drive_ids(slot));
    if (members[slot] == displaced.drive_id()) continue;
    record.set_drive_ids(slot, members[slot]);
    group_state.set_complete_epochs(slot, 0);
    add_former_member(displaced, record, group_state);
  }
  const auto is_member = [&](const proto::SlotAssignment& holder) {
    return members[holder.slot()] == holder.drive_id();
  };
  auto& former_members = *record.mutable_former_members();
  former_members.erase(std::remove_if(former_members.begin(), former_members.end(), is_member), former_members.end());
  return true;
}

bool is_listed(const proto::GroupRecord& record, const proto::SlotAssignment& holder) {
  if (std::cmp_greater_equal(holder.slot(), record.drive_ids_size())) return false;
  return record.drive_ids(static_cast<int>(holder.slot())) == holder.drive_id() ||
         std::ranges::any_of(record.former_members(), [&](const proto::SlotAssignment& member) {
           return member.slot() == holder.slot() && member.drive_id() == holder.drive_id();
         });
}

void add_former_member(const proto::SlotAssignment& member, proto::GroupRecord& record,
                       proto::GroupState& group_state) {
  if (!is_listed(record, member)) *record.add_former_members() = member;
  add_unlisted_holder(member, group_state);
}

}  // namespace dcfs::manager
