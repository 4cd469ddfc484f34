#include "manager/rebuild/move_rules.h"

#include <algorithm>

#include "manager/rebuild/task_rules.h"

namespace dcfs::manager {
namespace {

// Each move connects its worker to all members of the group.
constexpr size_t kMaxMoveCount = 1024;
// A group takes no writes while it moves.
constexpr size_t kGroupsPerMove = 4;

}  // namespace

size_t get_max_move_count(const ManagerState& state) {
  return std::min(kMaxMoveCount, state.get_group_count() / kGroupsPerMove);
}

bool is_group_movable(const ClusterView& view, GroupId id, const StateUpdate& update) {
  const ManagerState::Group& group = view.state.get_group(id);
  const GroupAssessment& assessment = view.monitor.get_assessment(id);
  return !group.has_task() && !update.has_group(id) && (assessment.unreachable_slots | assessment.hidden_slots) == 0 &&
         get_task_goal(group, assessment, view.topology).is_empty();
}

}  // namespace dcfs::manager
