#include "manager/rebalancer.h"

#include <algorithm>

#include "manager/membership.h"
#include "manager/task_rules.h"
#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

// Servers are added in batches, and a slot should move only once.
constexpr Duration kSettleTime = 3s;
constexpr Duration kActiveInterval = 50ms;
constexpr Duration kIdleInterval = 30s;
// Moves start once some drive has less than this fraction of its share, and go on until all have theirs.
constexpr double kStartFraction = 0.85;
constexpr size_t kMaxMovesPerDrive = 16;
// A group takes no writes while it moves.
constexpr size_t kGroupsPerMove = 4;
constexpr int kSourceAttemptCount = 4;
constexpr int kGroupSampleSize = 16;
// Slots move back to a server that was down only once it has been stable for many grace periods.
constexpr double kMaxDowntimeScore = 0.25;

}  // namespace

Rebalancer::Rebalancer(const ClusterView& view) : view_(view), next_check_time_(get_time() + kSettleTime) {}

void Rebalancer::observe_topology() {
  is_balanced_ = false;
  next_check_time_ = get_time() + kSettleTime;
}

void Rebalancer::plan_changes(StateUpdate& update) {
  const Topology& topology = view_.topology;
  if (get_time() < next_check_time_ || topology.up_drives.size() < topology.drive_count || update.is_full()) return;
  std::erase_if(moves_,
                [&](const auto& move) { return !view_.state.get_group(move.first).state.is_task_rebalancing(); });
  std::map<DriveId, size_t> move_counts;
  for (const auto& [group, destination] : moves_) ++move_counts[destination];

  const std::vector<DriveId> destinations =
      select_stable_drives(view_.state, topology.writable_drives, kMaxDowntimeScore);
  double membership_count = 0;
  double total_weight = 0;
  for (const DriveId drive : topology.up_drives) {
    const double weight = 1 / view_.table.get_fill_step(drive);
    const double fill = view_.table.get_fill(drive);
    // A drive that may not receive slots and has few must not lower the share of the others.
    if (!std::ranges::binary_search(destinations, drive) && view_.state.get_drive(drive).record->accepts_writes())
      continue;
    membership_count += fill * weight;
    total_weight += weight;
  }
  const double mean_fill = total_weight > 0 ? membership_count / total_weight : 0;
  const auto is_below = [&](DriveId drive, double fill) {
    return view_.table.get_fill(drive) + view_.table.get_fill_step(drive) <= fill;
  };
  const bool was_active = is_active_;
  is_active_ = is_active_ || std::ranges::any_of(destinations, [&](DriveId drive) {
                 return is_below(drive, kStartFraction * mean_fill);
               });

  const size_t max_move_count = view_.state.get_group_count() / kGroupsPerMove;
  for (size_t round = 0; is_active_ && round < kMaxMovesPerDrive; ++round) {
    for (const DriveId drive : destinations) {
      if (update.is_full() || moves_.size() >= max_move_count) break;
      if (move_counts[drive] <= round && is_below(drive, mean_fill)) start_move(drive, mean_fill, update);
    }
  }
  is_active_ = !moves_.empty();
  is_balanced_ = !is_active_;
  next_check_time_ = get_time() + (is_active_ ? kActiveInterval : kIdleInterval);
  if (is_active_ != was_active) update.add_event(is_active_ ? "rebalancing started" : "rebalancing ended");
}

void Rebalancer::start_move(DriveId destination, double mean_fill, StateUpdate& update) {
  std::vector<DriveId> sources = view_.table.sample_drives(view_.topology.up_drives, {}, get_random());
  std::erase_if(sources, [&](DriveId drive) { return view_.table.get_fill(drive) <= mean_fill; });
  std::ranges::sort(sources, std::greater{}, [&](DriveId drive) { return view_.table.get_fill(drive); });
  sources.resize(std::min<size_t>(sources.size(), kSourceAttemptCount));
  for (const DriveId source : sources) {
    if (start_move_from(source, destination, update)) return;
  }
}

// Groups are sampled without regard to their size, so the bytes move in proportion to the memberships.
bool Rebalancer::start_move_from(DriveId source, DriveId destination, StateUpdate& update) {
  const std::vector<GroupId>& groups = view_.state.get_drive(source).groups;
  std::optional<std::tuple<double, GroupId, uint32_t>> best;  // The change in overlap, the group and the slot.
  for (int draw = 0; draw < kGroupSampleSize && !groups.empty(); ++draw) {
    const GroupId id = groups[get_random()() % groups.size()];
    const ManagerState::Group& group = view_.state.get_group(id);
    const GroupAssessment& assessment = view_.monitor.get_assessment(id);
    std::vector<DriveId> other_members = list_future_members(*group.record, {});
    const uint32_t slot = std::ranges::find(other_members, source) - other_members.begin();
    if (std::erase(other_members, source) == 0 || group.has_task() || update.has_group(id) ||
        (assessment.unreachable_slots | assessment.hidden_slots) != 0 ||
        !get_task_goal(group, assessment, view_.topology).is_empty() ||
        view_.table.shares_domain(destination, other_members)) {
      continue;
    }
    const double cost =
        view_.table.get_overlap(destination, other_members) - view_.table.get_overlap(source, other_members);
    if (!best || cost < std::get<double>(*best)) best = {cost, id, slot};
  }
  if (!best) return false;
  const auto [cost, id, slot] = *best;
  const ManagerState::Group& group = view_.state.get_group(id);
  const Destinations destinations{make_assignment(slot, destination)};
  replace_task(view_.state, group, destinations, true, update);
  view_.table.set_group(id, list_future_members(*group.record, destinations));
  moves_[id] = destination;
  return true;
}

}  // namespace dcfs::manager
