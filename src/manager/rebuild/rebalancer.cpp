#include "manager/rebuild/rebalancer.h"

#include <algorithm>

#include "manager/membership/membership.h"
#include "manager/rebuild/blocked_groups.h"
#include "manager/rebuild/move_rules.h"
#include "manager/rebuild/task_rules.h"
#include "manager/state/group_coverage.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// Servers are added in batches, and a slot should move only once.
constexpr Duration kSettleTime = 3s;
constexpr Duration kActiveInterval = 50ms;
constexpr Duration kIdleInterval = 30s;
constexpr GroupId kMeasurementBatchSize = 16384;
// Moves start once a drive is this far from its share, and go on until all are within the second fraction of theirs.
constexpr double kStartDeviation = 0.1;
constexpr double kEndDeviation = 0.02;
// While the stored bytes grow by more than this fraction between two checks, the next writes matter more than a move,
// and slot reports lag. Only a new drive, or one that is off by the second fraction, starts moves then.
constexpr double kRapidGrowth = 0.05;
constexpr double kRapidGrowthStartDeviation = 0.75;
constexpr int kSourceAttemptCount = 4;
constexpr int kGroupSampleSize = 32;
// Slots move back to a server that was down only once it has been stable for many grace periods.
constexpr double kMaxDowntimeScore = 0.25;
// A stripe needs several racks, so a rack that has returned empty can hold all free space, and leave it unusable. Its
// servers then take slots despite the score that the outage of their rack has given them.
constexpr double kMaxDowntimeScoreForSpace = 0.6;

}  // namespace

Rebalancer::Rebalancer(const ClusterView& view)
    : view_(view), next_check_time_(get_time() + kSettleTime), last_drive_count_(view.state.get_drive_count()) {}

void Rebalancer::observe_topology() {
  is_balanced_ = false;
  measured_count_ = 0;
  next_check_time_ = get_time() + kSettleTime;
}

bool Rebalancer::may_even_out_fill() const {
  return view_.state.get_settings().is_rebalancing_enabled && !(is_balanced_ && was_fill_uneven_);
}

void Rebalancer::plan_changes(bool has_report_backlog, StateUpdate& update) {
  const bool limits_credit = view_.space.is_fill_uneven();
  if (!std::exchange(was_fill_uneven_, limits_credit) && limits_credit) {
    is_balanced_ = false;
    measured_count_ = 0;
    next_check_time_ = std::min(next_check_time_, get_time() + kSettleTime);
  }
  const Topology& topology = view_.topology;
  // Moves wait for a server that is down, unless full drives limit the credit, or leave accepted writes too few failure
  // domains.
  const bool should_wait =
      !limits_credit && topology.up_drives.size() < topology.drive_count &&
      (topology.writable_domain_count > topology.parity_count || topology.up_domain_count <= topology.parity_count);
  if (get_time() < next_check_time_ || should_wait || update.is_full()) return;
  if (!measure_groups()) return;
  std::erase_if(moves_,
                [&](const auto& move) { return !view_.state.get_group(move.first).state.is_task_rebalancing(); });

  const bool needs_all_racks =
      view_.state.get_settings().max_pieces_per_rack > 0 && (limits_credit || may_lack_rebuild_space(view_));
  const std::vector<DriveId> destinations = select_stable_drives(
      view_.state, topology.writable_drives, needs_all_racks ? kMaxDowntimeScoreForSpace : kMaxDowntimeScore);
  const double mean_fill = compute_mean_fill(destinations);
  const double total_fill = mean_fill * destinations.size();
  const bool is_growing = total_fill > (1 + kRapidGrowth) * std::exchange(last_total_fill_, total_fill);
  const DriveId drive_count = view_.state.get_drive_count();
  const bool has_new_drives = std::exchange(last_drive_count_, drive_count) != drive_count;
  // The budget assumes even drives, so the moves that free the reserve are part of a rebuild, whatever the setting and
  // however small the deviation.
  is_part_of_rebuild_ = may_lack_rebuild_space(view_);
  awaits_space_ = false;
  const double tolerance = (is_growing && !has_new_drives ? kRapidGrowthStartDeviation : kStartDeviation) * mean_fill;
  const auto is_underfull = [&](DriveId drive) { return get_fill(drive) < mean_fill - tolerance; };
  // The drives that have had their turn to report would look overfull.
  const bool are_sizes_outdated = has_report_backlog && is_growing && !has_new_drives;
  const bool is_uneven =
      std::ranges::any_of(destinations, is_underfull) || !list_drives_above(mean_fill + tolerance).empty();
  const bool is_enabled = view_.state.get_settings().is_rebalancing_enabled;
  if (is_part_of_rebuild_ || (is_enabled && (is_active_ || limits_credit || (is_uneven && !are_sizes_outdated)))) {
    start_moves(destinations, mean_fill, update);
  }

  if (std::exchange(is_active_, !moves_.empty()) == moves_.empty()) {
    update.add_event(is_active_ ? "rebalancing started" : "rebalancing ended");
  }
  is_balanced_ = !is_active_;
  const Duration idle_interval = awaits_space_ || limits_credit ? kSettleTime : kIdleInterval;
  next_check_time_ = get_time() + (is_active_ ? kActiveInterval : idle_interval);
  if (is_active_) return;
  sizes_ = {};
  measured_count_ = 0;
}

// An open group counts one piece more than it holds, so that the memberships of a nearly empty cluster even out too.
// Only bytes count while a rebuild or the credit lacks space, because empty groups would make a drive with space look
// full.
bool Rebalancer::measure_groups() {
  if (measured_count_ == 0) {
    sizes_.set_drives(list_usable_drives(view_.topology));
    excess_bytes_.assign(view_.state.get_drive_count() + 1, 0);
    measures_each_slot_ = view_.space.is_fill_uneven();
  }
  const int64_t open_group_bytes =
      measures_each_slot_ || may_lack_rebuild_space(view_) ? 0 : view_.state.get_settings().piece_size;
  const GroupId end = std::min(view_.state.get_group_count(), measured_count_ + kMeasurementBatchSize);
  while (measured_count_ < end) {
    const proto::GroupRecord& record = *view_.state.get_group(++measured_count_).record;
    const GroupAssessment& assessment = view_.monitor.get_assessment(record.id());
    sizes_.set_group(record.id(), list_future_members(record, list_destinations(record)),
                     assessment.slot_bytes + (assessment.is_open ? open_group_bytes : 0));
    if (!measures_each_slot_) continue;
    const std::vector<DriveId> members = list_future_members(record, list_destinations(record));
    for (size_t slot = 0; slot < members.size(); ++slot)
      excess_bytes_[members[slot]] += get_excess_bytes(record.id(), record.drive_ids(slot));
  }
  return measured_count_ == view_.state.get_group_count();
}

int64_t Rebalancer::get_excess_bytes(GroupId id, DriveId member) const {
  return measures_each_slot_
             ? view_.monitor.sum_reported_bytes(id, member) - view_.monitor.get_assessment(id).slot_bytes
             : 0;
}

double Rebalancer::get_fill(DriveId drive) const {
  return sizes_.get_fill(drive) + excess_bytes_[drive] * sizes_.get_fill_step(drive);
}

double Rebalancer::compute_mean_fill(const std::vector<DriveId>& destinations) const {
  double total_bytes = 0;
  double total_weight = 0;
  for (const DriveId drive : view_.topology.up_drives) {
    // A drive that may not receive slots and has few must not lower the share of the others.
    if (!std::ranges::binary_search(destinations, drive) && !view_.state.get_drive(drive).state.is_full()) continue;
    const double weight = 1 / sizes_.get_fill_step(drive);
    total_bytes += get_fill(drive) * weight;
    total_weight += weight;
  }
  return total_weight > 0 ? total_bytes / total_weight : 0;
}

std::vector<DriveId> Rebalancer::list_drives_above(double fill) const {
  std::vector<DriveId> drives = view_.topology.up_drives;
  std::erase_if(drives, [&](DriveId drive) { return get_fill(drive) <= fill; });
  return drives;
}

// The destinations take turns, so that they all fill at the same rate.
void Rebalancer::start_moves(std::vector<DriveId> destinations, double mean_fill, StateUpdate& update) {
  pinned_groups_ = check_group_coverage(view_, view_.topology.writable_width).needed_groups;
  std::map<DriveId, size_t> move_counts;
  incoming_bytes_.clear();
  for (const auto& [group, destination] : moves_) {
    ++move_counts[destination];
    incoming_bytes_[destination] += view_.monitor.get_assessment(group).slot_bytes;
  }
  const size_t max_move_count = get_max_move_count(view_.state);
  const double high_fill = (1 + kEndDeviation) * mean_fill;
  const std::vector<DriveId> above_mean = list_drives_above(mean_fill);
  const std::vector<DriveId> overfull = list_drives_above(high_fill);
  for (size_t round = 0; round < kMaxMovesPerDrive; ++round) {
    std::vector<DriveId> next_destinations;
    for (const DriveId drive : destinations) {
      if (update.is_full() || moves_.size() >= max_move_count) return;
      const double fill = get_fill(drive);
      if (fill >= mean_fill) continue;
      const bool is_underfull = fill < (1 - kEndDeviation) * mean_fill;
      if (move_counts[drive] > round || (is_underfull ? start_move(above_mean, drive, mean_fill, update)
                                                      : start_move(overfull, drive, high_fill, update))) {
        next_destinations.push_back(drive);
      }
    }
    destinations = std::move(next_destinations);
  }
}

bool Rebalancer::start_move(std::span<const DriveId> sources, DriveId destination, double min_source_fill,
                            StateUpdate& update) {
  std::vector<DriveId> sample = sizes_.sample_drives(sources, {}, get_random());
  std::erase_if(sample, [&](DriveId drive) { return get_fill(drive) <= min_source_fill; });
  std::ranges::sort(sample, std::greater{}, [&](DriveId drive) { return get_fill(drive); });
  sample.resize(std::min<size_t>(sample.size(), kSourceAttemptCount));
  for (const DriveId source : sample) {
    if (start_move_from(source, destination, update)) return true;
  }
  return false;
}

// Of a sample of the source's groups, it moves the one that best evens out the bytes that pairs of servers share.
bool Rebalancer::start_move_from(DriveId source, DriveId destination, StateUpdate& update) {
  // A larger slot would leave the two drives further apart than they are, and could move back and forth.
  const double max_weight = 2 * (get_fill(source) - get_fill(destination)) /
                            (sizes_.get_fill_step(source) + sizes_.get_fill_step(destination));
  const uint64_t free_bytes = is_part_of_rebuild_ ? view_.space.get_rebuild_capacity(destination)
                                                  : view_.space.get_unreserved_bytes(destination);
  const std::vector<GroupId>& groups = view_.state.get_drive(source).groups;
  std::optional<std::tuple<double, GroupId, uint32_t>> best;  // The change in overlap, the group and the slot.
  for (int draw = 0; draw < kGroupSampleSize && !groups.empty(); ++draw) {
    const GroupId id = groups[get_random()() % groups.size()];
    const int64_t weight = sizes_.get_weight(id) + get_excess_bytes(id, source);
    if (weight <= 0 || weight + 1 >= max_weight || pinned_groups_.contains(id) || !is_group_movable(view_, id, update))
      continue;
    if (incoming_bytes_[destination] + view_.monitor.sum_reported_bytes(id, source) > free_bytes) {
      awaits_space_ = true;
      continue;
    }
    std::vector<DriveId> other_members = list_future_members(*view_.state.get_group(id).record, {});
    const uint32_t slot = std::ranges::find(other_members, source) - other_members.begin();
    if (std::erase(other_members, source) == 0 || !view_.table.can_join(destination, other_members)) continue;
    const double cost = sizes_.get_overlap(destination, other_members) - sizes_.get_overlap(source, other_members);
    if (!best || cost < std::get<double>(*best)) best = {cost, id, slot};
  }
  if (!best) return false;
  const auto [cost, id, slot] = *best;
  const ManagerState::Group& group = view_.state.get_group(id);
  const Destinations destinations{make_assignment(slot, destination)};
  replace_task(view_.state, group, destinations, true, update);
  const std::vector<DriveId> members = list_future_members(*group.record, destinations);
  view_.table.set_group(id, members);
  sizes_.set_group(id, members, sizes_.get_weight(id));
  moves_[id] = destination;
  incoming_bytes_[destination] += view_.monitor.sum_reported_bytes(id, source);
  excess_bytes_[source] -= get_excess_bytes(id, source);
  excess_bytes_[destination] += get_excess_bytes(id, source);
  return true;
}

}  // namespace dcfs::manager
