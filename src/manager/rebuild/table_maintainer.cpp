#include "manager/rebuild/table_maintainer.h"

#include <algorithm>

#include "manager/rebuild/blocked_groups.h"
#include "placement/table_shape.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// The table's size may stray this far from the target, so that it does not change with every lost drive.
constexpr double kMinTableFraction = 0.9;
constexpr double kMaxTableFraction = 1.25;
constexpr uint64_t kMinWritableGroupCount = 16;
constexpr uint64_t kMinWritableMembershipsPerDrive = 4;
constexpr size_t kTableSweepBatchSize = 16384;
constexpr Duration kSweepInterval = 5s;

// The budget may count on any width up to that of the groups before a loss, which exceeds that of new groups after it.
// If a rebuild may lack space, returns the widest that the writable domains permit for the copies of blocked groups.
// Returns 0 otherwise, or if the usual groups are as wide.
uint32_t get_restriping_width(const ClusterView& view) {
  const Topology& topology = view.topology;
  const GroupMonitor::Totals& totals = view.monitor.get_totals();
  if (totals.lost_bytes + totals.leaving_bytes == 0) return 0;
  const bool has_full_domain =
      topology.writable_domain_count < topology.up_domain_count && may_lack_rebuild_space(view);
  if (!has_full_domain && !view.space.needs_wider_stripes()) return 0;
  uint32_t width = 0;
  for (const auto& [shape, counts] : totals.shapes) {
    if (shape.parity_count == topology.parity_count && counts.open_count + counts.stripe_count > 0)
      width = std::max(width, shape.width);
  }
  const uint32_t code_width = view.state.get_settings().data_piece_count + topology.parity_count;
  width = std::min({width, code_width, topology.max_writable_width});
  return width > topology.writable_width ? width : 0;
}

uint64_t count_writable_groups(const ClusterView& view, uint32_t min_width) {
  uint64_t group_count = 0;
  for (const auto& [shape, counts] : view.monitor.get_totals().shapes) {
    if (shape.parity_count == view.topology.parity_count && shape.width >= min_width)
      group_count += counts.writable_count;
  }
  return group_count;
}

}  // namespace

void TableMaintainer::plan_changes(bool is_balanced, bool is_usage_known, StateUpdate& update) {
  const Topology& topology = view_.topology;
  close_misplaced_groups(update);
  const GroupCounts group_counts = count_groups();
  const bool is_short = group_counts.full_width_count < kMinTableFraction * topology.target_group_count;
  const bool is_new_table =
      group_counts.full_width_count == 0 || group_counts.obsolete_count > group_counts.full_width_count;
  is_filling_ = (is_filling_ || (is_short && (is_balanced || is_new_table))) &&
                group_counts.full_width_count < topology.target_group_count &&
                group_counts.writable_width == topology.group_width;
  const bool has_enough_domains = group_counts.writable_width > view_.state.get_settings().parity_piece_count;
  const uint64_t min_writable_count = std::max(
      kMinWritableGroupCount, kMinWritableMembershipsPerDrive * topology.writable_drives.size() / topology.group_width);

  const uint32_t restriping_width = get_restriping_width(view_);
  const uint64_t restriping_count = count_writable_groups(view_, restriping_width);

  if (restriping_width > 0 && restriping_count < min_writable_count) {
    create_groups(min_writable_count - restriping_count, restriping_width, update);
  } else if (is_filling_) {
    create_groups(topology.target_group_count - group_counts.full_width_count, topology.group_width, update);
  } else if (has_enough_domains && group_counts.writable_count < min_writable_count) {
    create_groups(min_writable_count - group_counts.writable_count, group_counts.writable_width, update);
  } else if (const auto coverage = check_group_coverage(view_, group_counts.writable_width);
             !coverage.missing_group_drives.empty()) {
    if (!update.is_full()) create_group(group_counts.writable_width, coverage.missing_group_drives, update);
  } else if (has_enough_domains && is_usage_known) {
    return close_groups(group_counts, coverage, update);
  }
  sweep_cursor_ = 0;
}

TimePoint TableMaintainer::get_next_deadline() const { return sweep_cursor_ > 0 ? get_time() : TimePoint::max(); }

TableMaintainer::GroupCounts TableMaintainer::count_groups() const {
  const Topology& topology = view_.topology;
  GroupCounts group_counts{.writable_width = topology.writable_width};
  for (const auto& [shape, counts] : view_.monitor.get_totals().shapes) {
    if (is_obsolete(shape, group_counts.writable_width)) {
      group_counts.obsolete_count += counts.open_count;
      continue;
    }
    group_counts.writable_count += counts.writable_count;
    if (shape.width >= topology.group_width && shape.width <= topology.max_group_width) {
      group_counts.full_width_count += counts.open_count;
    }
  }
  return group_counts;
}

bool TableMaintainer::is_obsolete(GroupMonitor::Shape shape, uint32_t writable_width) const {
  const ClusterSettings& settings = view_.state.get_settings();
  return shape.parity_count != settings.parity_piece_count || shape.width < writable_width ||
         shape.width > settings.data_piece_count + settings.parity_piece_count;
}

int64_t TableMaintainer::get_max_slot_bytes() const {
  const Topology& topology = view_.topology;
  return static_cast<int64_t>(
      placement::get_max_slot_bytes(topology.capacity_bytes, topology.target_group_count * topology.group_width));
}

// The groups that were made for one shortage serve the next one like it, so recurring faults do not grow the table.
uint64_t TableMaintainer::reopen_groups(uint64_t count, uint32_t width, StateUpdate& update) {
  const auto is_writable = [&](DriveId drive) {
    return std::ranges::binary_search(view_.topology.writable_drives, drive);
  };
  const int64_t max_slot_bytes = get_max_slot_bytes() / 2;
  uint64_t reopened_count = 0;
  GroupId id = view_.state.get_group_count();
  for (size_t step = 0; step < kTableSweepBatchSize && id > 0 && reopened_count < count && !update.is_full();
       ++step, --id) {
    const GroupAssessment& assessment = view_.monitor.get_assessment(id);
    if (assessment.is_open || assessment.is_misplaced ||
        is_obsolete({assessment.width, assessment.parity_count}, width))
      continue;
    const ManagerState::Group& group = view_.state.get_group(id);
    if (assessment.slot_bytes > max_slot_bytes || assessment.hidden_slots != 0 || group.has_task() ||
        update.has_group(id) || !std::ranges::all_of(group.record->drive_ids(), is_writable)) {
      continue;
    }
    set_closed(id, false, update);
    ++reopened_count;
  }
  return reopened_count;
}

// Clients before release 0.5.0 do not check the rack limit, but servers refuse their writes to a closed group.
void TableMaintainer::close_misplaced_groups(StateUpdate& update) const {
  for (const GroupId id : view_.monitor.get_open_misplaced_groups()) {
    if (update.is_full()) return;
    if (!update.has_group(id)) set_closed(id, true, update);
  }
}

void TableMaintainer::set_closed(GroupId id, bool is_closed, StateUpdate& update) const {
  const ManagerState::Group& group = view_.state.get_group(id);
  proto::GroupRecord record = *group.record;
  record.set_is_closed(is_closed);
  update.put_group(std::move(record), group.state);
}

void TableMaintainer::create_groups(uint64_t count, uint32_t width, StateUpdate& update) {
  for (count -= reopen_groups(count, width, update); count > 0 && !update.is_full(); --count) {
    create_group(width, view_.topology.writable_drives, update);
  }
}

void TableMaintainer::create_group(uint32_t width, std::span<const DriveId> candidates, StateUpdate& update) {
  const std::vector<DriveId> members = view_.table.choose_members(width, candidates, get_random());
  DCFS_CHECK(members.size() == width);
  proto::GroupRecord record;
  record.set_id(update.allocate_group_id());
  record.set_version(1);
  record.mutable_drive_ids()->Assign(members.begin(), members.end());
  record.set_parity_count(view_.state.get_settings().parity_piece_count);
  proto::GroupState state;
  state.set_id(record.id());
  state.mutable_complete_epochs()->Resize(width, update.get_epoch());
  view_.table.set_group(record.id(), members);
  update.put_group(std::move(record), std::move(state));
}

// The newest groups are closed first: they were made for a passing shortage, and the older ones are better balanced.
void TableMaintainer::close_groups(const GroupCounts& group_counts, const GroupCoverage& coverage,
                                   StateUpdate& update) {
  const auto max_count = static_cast<uint64_t>(kMaxTableFraction * view_.topology.target_group_count);
  uint64_t surplus_count = group_counts.full_width_count - std::min(group_counts.full_width_count, max_count);
  // While some drives take no writes, the surplus may be all that is writable.
  if (view_.topology.writable_drives.size() < view_.topology.drive_count) surplus_count = 0;
  if (sweep_cursor_ == 0) {
    if (get_time() < next_sweep_time_) return;
    sweep_cursor_ = view_.state.get_group_count();
  }
  next_sweep_time_ = get_time() + kSweepInterval;
  const int64_t max_slot_bytes = get_max_slot_bytes();
  for (size_t count = 0; count < kTableSweepBatchSize && sweep_cursor_ > 0 && !update.is_full(); ++count) {
    const GroupId id = sweep_cursor_--;
    const GroupAssessment& assessment = view_.monitor.get_assessment(id);
    if (!assessment.is_open || update.has_group(id)) continue;
    // A group that is wider than the cluster can shed a member only by retiring, once compaction has emptied it.
    if (assessment.slot_bytes < max_slot_bytes && assessment.width <= view_.topology.max_group_width &&
        !is_obsolete({assessment.width, assessment.parity_count}, group_counts.writable_width)) {
      if (surplus_count == 0 || !assessment.is_writable || coverage.needed_groups.contains(id)) continue;
      --surplus_count;
    }
    set_closed(id, true, update);
  }
}

}  // namespace dcfs::manager
