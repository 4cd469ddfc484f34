#pragma once

#include "manager/state/manager_state.h"

// Only members serve reads and count toward a rebuild, so a former member that is up takes the slot of a lost member.
namespace dcfs::manager {

// True if so many members are unreachable that the group gets no task.
bool exceeds_parity_count(const ManagerState& state, const proto::GroupRecord& record);
// Fills as many slots of lost members as the failure domains allow. Each displaced member becomes a former one, and
// keeps its pieces. Returns false if it changes nothing.
bool promote_former_members(const ManagerState& state, proto::GroupRecord& record, proto::GroupState& group_state);

bool is_listed(const proto::GroupRecord& record, const proto::SlotAssignment& holder);
void add_former_member(const proto::SlotAssignment& member, proto::GroupRecord& record, proto::GroupState& group_state);

}  // namespace dcfs::manager
