#include "manager/state/space_allocator.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "cluster/map/slot_retention.h"
#include "common/sparse_space_limits.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// With less than this fraction of the usable space free, a write fails rather than outwait other clients' credit.
constexpr double kNearlyFullFraction = 0.02;
constexpr Duration kRefreshInterval = 100ms;
constexpr double kMaxRebuildFill = 0.99;
// Credit counts on each drive up to this fill. It exceeds the budget's, so that slightly uneven drives lose no
// capacity.
constexpr double kMaxCreditedFill = (placement::kFillAfterRebuild + placement::kMaxWritableFill) / 2;

constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

double get_data_fraction(GroupMonitor::Shape shape) {
  return 1 - static_cast<double>(shape.parity_count) / shape.width;
}

bool awaits_discards(const proto::DriveReport::SparseSpace& space) {
  return space.can_discard() && space.available_bytes() < kLowFileSystemBytes;
}

}  // namespace

SpaceAllocator::SpaceAllocator(const ManagerState& state, const Topology& topology, const GroupMonitor& monitor)
    : state_(state),
      topology_(topology),
      monitor_(monitor),
      ledger_(/*has_undeclared_credit=*/state.get_cluster().is_initialized()) {}

void SpaceAllocator::observe_drive(DriveId drive, const proto::DriveReport& report) {
  const uint64_t used_bytes = report.has_stored_bytes() ? report.stored_bytes() : report.used_bytes();
  if (report.has_stored_bytes()) {
    exhausted_drives_.insert(drive);
  } else {
    exhausted_drives_.erase(drive);
  }
  if (drive >= drives_.size()) drives_.resize(drive + 1);
  DriveUsage& usage = drives_[drive];
  usage.sparse_space = report.has_sparse_space() ? std::optional(report.sparse_space()) : std::nullopt;
  usage.previous_report_time = std::exchange(usage.report_time, get_time());
  // The server counts obsolete bytes only once per scan, so any deletion since then may have been of those.
  const uint64_t deleted_bytes = subtract_saturating(usage.used_bytes.value_or(0), used_bytes);
  if (std::exchange(usage.reported_obsolete_bytes, report.obsolete_bytes()) != report.obsolete_bytes())
    usage.obsolete_bytes = report.obsolete_bytes();
  usage.obsolete_bytes = std::min(used_bytes, subtract_saturating(usage.obsolete_bytes, deleted_bytes));
  if (std::exchange(usage.used_bytes, used_bytes).value_or(0) != used_bytes) last_change_time_ = get_time();
  // After an absence, any piece may be garbage. A drive's record also changes when it becomes full.
  const ManagerState::Drive& entry = state_.get_drive(drive);
  const uint64_t return_epoch =
      std::max(entry.server->record->epoch(), entry.state.is_full() ? 0 : entry.record->epoch());
  const bool is_unchecked = report.has_garbage_check_epoch() && report.garbage_check_epoch() < return_epoch;
  usage.reclaimable_bytes = is_unchecked ? used_bytes : std::min(used_bytes, report.obsolete_bytes());
  if (awaits_discards(report.sparse_space())) usage.reclaimable_bytes += report.sparse_space().reusable_bytes();
}

void SpaceAllocator::observe_tasks(const proto::Heartbeat::Request& heartbeat) {
  double written_bytes = 0;
  for (const proto::TaskProgress& task : heartbeat.started_tasks()) {
    if (task.group_id() == 0 || task.group_id() > state_.get_group_count() || task.stripe_count() == 0) continue;
    const double progress = std::min(1.0, (task.completed_stripe_count() + 1.0) / task.stripe_count());
    written_bytes += progress * monitor_.get_assessment(task.group_id()).slot_bytes *
                     state_.get_group(task.group_id()).record->task_destinations_size();
  }
  task_bytes_[heartbeat.server().id()] = written_bytes;
}

void SpaceAllocator::observe_moves(uint64_t moved_bytes) {
  last_move_time_ = get_time();
  std::erase_if(recent_moves_, [&](const RecentMove& move) { return move.expiry <= last_move_time_; });
  if (moved_bytes == 0) return;
  recent_moves_.push_back({moved_bytes, last_move_time_ + kSlotDeletionDelay});
  // The heartbeats of the destinations may not show them yet.
  ledger_.record_stored_bytes(moved_bytes);
}

uint64_t SpaceAllocator::sum_recently_moved_bytes() const {
  uint64_t moved_bytes = 0;
  for (const RecentMove& move : recent_moves_) moved_bytes += move.expiry > get_time() ? move.bytes : 0;
  return moved_bytes;
}

bool SpaceAllocator::has_recent_moves() const {
  const Duration report_delay = get_max_report_delay(state_.get_settings());
  return last_move_time_ > get_time() - (kSlotDeletionDelay + 2 * kSlotScanInterval + 2 * report_delay);
}

std::optional<uint64_t> SpaceAllocator::get_used_bytes(DriveId drive) const {
  return drive < drives_.size() ? drives_[drive].used_bytes : std::nullopt;
}

double SpaceAllocator::get_reference_fill() {
  std::ignore = refresh();  // Until enough drives have reported, the last value stands.
  return reference_fill_;
}

uint64_t SpaceAllocator::get_rebuild_capacity(DriveId drive) const {
  if (exhausted_drives_.contains(drive)) return 0;
  return subtract_saturating(kMaxRebuildFill * state_.get_drive(drive).record->capacity_bytes(),
                             get_used_bytes(drive).value_or(0));
}

uint64_t SpaceAllocator::get_unreserved_bytes(DriveId drive) const {
  const double reserved_fill = ledger_.get_reserved_bytes() / std::max<double>(1, topology_.capacity_bytes);
  const double excluded_fill = kMaxRebuildFill - placement::kFillAfterRebuild + reserved_fill;
  return subtract_saturating(get_rebuild_capacity(drive),
                             excluded_fill * state_.get_drive(drive).record->capacity_bytes());
}

double SpaceAllocator::compute_mean_fill() const {
  double capacity_bytes = 0;
  double used_bytes = 0;
  for (const DriveId drive : topology_.up_drives) {
    if (!get_used_bytes(drive)) continue;
    capacity_bytes += topology_.drives[drive - 1].capacity_bytes;
    used_bytes += *get_used_bytes(drive);
  }
  return used_bytes / std::max(1.0, capacity_bytes);
}

// The drives that have not reported are taken to be filled like the others.
double SpaceAllocator::sum_stored_bytes() const {
  double capacity_bytes = 0;
  uint64_t obsolete_bytes = 0;
  for (const DriveId id : topology_.up_drives) {
    capacity_bytes += topology_.drives[id - 1].capacity_bytes;
    if (!get_used_bytes(id)) continue;
    // A drive that returns after its rebuild has only obsolete slots, which it reports only after its first scan.
    const ManagerState::Drive& drive = state_.get_drive(id);
    if (drive.record->awaits_survey()) continue;
    obsolete_bytes += drive.groups.empty() ? *get_used_bytes(id) : drives_[id].obsolete_bytes;
  }
  // The sources of recent moves report them as obsolete bytes after a delay.
  const double used_bytes = compute_mean_fill() * capacity_bytes - std::max(obsolete_bytes, sum_recently_moved_bytes());
  return std::max(0.0, used_bytes) + monitor_.get_totals().lost_bytes + monitor_.get_totals().leaving_bytes;
}

double SpaceAllocator::sum_unusable_bytes(const Topology& topology) const {
  double unusable_bytes = 0;
  for (const DriveId drive : exhausted_drives_) {
    if (std::ranges::binary_search(topology.up_drives, drive))
      unusable_bytes += subtract_saturating(topology.drives[drive - 1].capacity_bytes, *get_used_bytes(drive));
  }
  return unusable_bytes;
}

uint64_t SpaceAllocator::get_nominal_free_bytes(DriveId drive) const {
  return subtract_saturating(topology_.drives[drive - 1].capacity_bytes, get_used_bytes(drive).value_or(0));
}

std::map<DriveId, double> SpaceAllocator::compute_file_system_shares() const {
  struct FileSystem {
    uint64_t available_bytes = UINT64_MAX;
    double reusable_bytes = 0;
    double drive_bytes = 0;  // Free in its drives.
    std::vector<DriveId> drives;
  };
  std::map<uint64_t, FileSystem> file_systems;
  for (const DriveId id : topology_.up_drives) {
    if (id >= drives_.size() || !drives_[id].sparse_space) continue;
    const proto::DriveReport::SparseSpace& space = *drives_[id].sparse_space;
    FileSystem& file_system = file_systems[space.file_system_id()];
    file_system.available_bytes = std::min(file_system.available_bytes, space.available_bytes());
    if (!awaits_discards(space)) file_system.reusable_bytes += space.reusable_bytes();
    file_system.drive_bytes += get_nominal_free_bytes(id);
    file_system.drives.push_back(id);
  }
  std::map<DriveId, double> shares;
  for (const auto& [id, file_system] : file_systems) {
    const double free_bytes = file_system.reusable_bytes + file_system.available_bytes - kFileSystemMarginBytes;
    if (free_bytes >= file_system.drive_bytes) continue;
    double shared_bytes = free_bytes;
    for (const DriveId drive : file_system.drives) {
      const proto::DriveReport::SparseSpace& space = *drives_[drive].sparse_space;
      shares[drive] = space.can_discard() ? 0 : space.reusable_bytes();
      shared_bytes -= shares[drive];
    }
    for (const DriveId drive : file_system.drives)
      shares[drive] += shared_bytes * get_nominal_free_bytes(drive) / std::max(1.0, file_system.drive_bytes);
  }
  return shares;
}

double SpaceAllocator::sum_underlying_free_bytes() const {
  const std::map<DriveId, double> shares = compute_file_system_shares();
  if (shares.empty()) return std::numeric_limits<double>::infinity();
  double free_bytes = 0;
  for (const DriveId id : topology_.up_drives)
    free_bytes += shares.contains(id) ? shares.at(id) : get_nominal_free_bytes(id);
  return free_bytes;
}

double SpaceAllocator::compute_underlying_budget(uint32_t loss_count) const {
  const double free_bytes = sum_underlying_free_bytes();
  if (std::isinf(free_bytes)) return free_bytes;
  const double lost_fraction = static_cast<double>(loss_count) / std::max<uint32_t>(1, topology_.up_domain_count);
  return (free_bytes - monitor_.get_totals().lost_bytes - lost_fraction * sum_stored_bytes()) / (1 + lost_fraction);
}

double SpaceAllocator::sum_absent_free_bytes() const {
  std::set<uint64_t> counted_file_systems;
  for (const DriveId id : topology_.up_drives) {
    if (id < drives_.size() && drives_[id].sparse_space)
      counted_file_systems.insert(drives_[id].sparse_space->file_system_id());
  }
  double free_bytes = 0;
  double used_bytes = 0;
  for (DriveId id = 1; id < drives_.size(); ++id) {
    const ManagerState::Drive& drive = state_.get_drive(id);
    const DriveUsage& usage = drives_[id];
    if (drive.is_up() || drive.is_leaving() || !usage.used_bytes) continue;
    used_bytes += *usage.used_bytes;
    if (usage.sparse_space && !counted_file_systems.insert(usage.sparse_space->file_system_id()).second) continue;
    free_bytes += std::min(subtract_saturating(drive.record->capacity_bytes(), *usage.used_bytes),
                           usage.sparse_space ? usage.sparse_space->available_bytes() : UINT64_MAX);
  }
  return free_bytes + std::max(0.0, used_bytes - monitor_.get_totals().lost_bytes);
}

// The absent domains use up their part of the reserve. But new stripes need all of it once those have returned.
double SpaceAllocator::compute_underlying_budget_for_writes() const {
  const uint32_t absent_count = topology_.lost_capacities.size() + count_down_domains();
  const uint32_t loss_count = subtract_saturating(topology_.parity_count, absent_count);
  const double budget_bytes = compute_underlying_budget(loss_count);
  if (std::isinf(budget_bytes) || absent_count == 0) return budget_bytes;
  // A new leader cannot tell what the absent drives would add.
  for (DriveId id = 1; id <= state_.get_drive_count(); ++id) {
    const ManagerState::Drive& drive = state_.get_drive(id);
    if (!drive.is_up() && !drive.is_leaving() && !get_used_bytes(id)) return budget_bytes;
  }
  const double lost_fraction = static_cast<double>(topology_.parity_count) / (topology_.up_domain_count + absent_count);
  const double free_bytes = sum_underlying_free_bytes() + sum_absent_free_bytes();
  return std::min(budget_bytes, (free_bytes - lost_fraction * sum_stored_bytes()) / (1 + lost_fraction));
}

// Exhausted drives leave at least as much as a cluster without them would. The smallest domain bounds the smallest
// clusters, so those may hold more without the whole domains of these drives.
double SpaceAllocator::compute_budgeted_free_bytes(const Topology& topology, const ClusterSettings& settings,
                                                   double stored_bytes, double max_data_fraction) const {
  const double unusable_bytes = sum_unusable_bytes(topology);
  const std::vector<placement::ShapeUsage> shapes = list_shapes(stored_bytes);
  const auto get_free_bytes = [&](const Topology& candidate, double charged_bytes) {
    return compute_budget(candidate, settings).get_free_bytes(charged_bytes, shapes, max_data_fraction);
  };
  double free_bytes = get_free_bytes(topology, stored_bytes + unusable_bytes);
  if (!topology.capacities_added_since_shrink.empty())
    free_bytes =
        std::max(free_bytes, get_free_bytes(exclude_additions_since_shrink(topology), stored_bytes + unusable_bytes));
  if (unusable_bytes == 0) return free_bytes;
  Topology other_drives = topology;
  Topology other_domains = topology;
  for (const DriveId id : exhausted_drives_) {
    const placement::DriveProperties& drive = topology.drives[id - 1];
    other_drives.domain_capacities[drive.domain] -= drive.capacity_bytes;
    if (other_drives.domain_capacities[drive.domain] == 0) other_drives.domain_capacities.erase(drive.domain);
    if (drive.capacity_bytes > 0 && other_domains.domain_capacities.size() > settings.parity_piece_count + 1)
      other_domains.domain_capacities.erase(drive.domain);
  }
  return std::max(
      {free_bytes, get_free_bytes(other_drives, stored_bytes), get_free_bytes(other_domains, stored_bytes)});
}

bool SpaceAllocator::can_store_on_up_drives(uint32_t data_count, uint32_t loss_count, double max_fill) const {
  std::map<uint64_t, uint64_t> domains;
  for (const DriveId id : topology_.up_drives) {
    const placement::DriveProperties& drive = topology_.drives[id - 1];
    domains[drive.domain] += exhausted_drives_.contains(id) ? *get_used_bytes(id) : drive.capacity_bytes;
  }
  const auto capacities = std::views::values(domains);
  const double stored_bytes = sum_stored_bytes();
  return placement::SpaceBudget::can_store(std::vector(capacities.begin(), capacities.end()), data_count,
                                           topology_.parity_count, loss_count, max_fill, stored_bytes,
                                           list_shapes(stored_bytes));
}

uint32_t SpaceAllocator::count_rebuildable_losses() const {
  uint32_t loss_count = topology_.parity_count;
  const auto can_rebuild = [&] {
    return can_store_on_up_drives(state_.get_settings().data_piece_count, loss_count, placement::kMaxWritableFill) &&
           compute_underlying_budget(loss_count) + (kFileSystemMarginBytes - kMinFileSystemBytes) >= 0;
  };
  while (loss_count > 0 && !can_rebuild()) --loss_count;
  return loss_count;
}

bool SpaceAllocator::needs_wider_stripes() {
  std::ignore = refresh();  // Until enough drives have reported, the last value stands.
  return needs_wider_stripes_;
}

std::vector<placement::ShapeUsage> SpaceAllocator::list_shapes(double raw_bytes) const {
  std::vector<placement::ShapeUsage> shapes;
  for (const auto& [shape, counts] : monitor_.get_totals().shapes) {
    if (counts.data_bytes == 0) continue;
    shapes.push_back({shape.width, shape.parity_count, static_cast<double>(counts.raw_bytes),
                      static_cast<double>(counts.data_bytes)});
    raw_bytes -= counts.raw_bytes;
  }
  const GroupMonitor::Shape shape = get_write_shape();
  if (raw_bytes > 0)
    shapes.push_back({shape.width, shape.parity_count, raw_bytes, raw_bytes * get_data_fraction(shape)});
  return shapes;
}

GroupMonitor::Shape SpaceAllocator::get_write_shape() const {
  GroupMonitor::Shape write_shape{topology_.group_width, topology_.parity_count};
  for (const auto& [shape, counts] : monitor_.get_totals().shapes) {
    if (counts.open_count > 0) write_shape = std::ranges::max(write_shape, shape, {}, get_data_fraction);
  }
  return write_shape;
}

Status SpaceAllocator::check_budget(const Topology& topology, const ClusterSettings& settings) const {
  const double raw_bytes = sum_stored_bytes() + ledger_.sum_buffered_bytes();
  const double free_bytes = compute_budgeted_free_bytes(topology, settings, raw_bytes);
  if (free_bytes >= std::min(0.0, compute_budgeted_free_bytes(topology_, state_.get_settings(), raw_bytes))) return {};
  return make_error(ErrorCode::kNoSpace,
                    "only {} of files would fit beside the rebuild reserve, which is {} too little",
                    format_size(compute_budget(topology, settings).get_total_bytes()), format_size(-free_bytes));
}

bool SpaceAllocator::is_excluded_by_maintenance(DriveId drive) const {
  return state_.get_drive(drive).server->record->mode() == proto::MAINTENANCE && topology_.is_maintenance_enforced();
}

std::vector<SpaceAllocator::DomainSpace> SpaceAllocator::list_domains(double max_fill) const {
  const double mean_fill = compute_mean_fill();
  const std::map<DriveId, double> shares = compute_file_system_shares();
  std::map<uint64_t, DomainSpace> domains;
  for (const DriveId drive : topology_.up_drives) {
    if (is_excluded_by_maintenance(drive)) continue;
    const placement::DriveProperties& properties = topology_.drives[drive - 1];
    const uint64_t used_bytes = exhausted_drives_.contains(drive)
                                    ? properties.capacity_bytes
                                    : get_used_bytes(drive).value_or(mean_fill * properties.capacity_bytes);
    DomainSpace& domain = domains[properties.domain];
    domain.rack = properties.rack;
    domain.domain = properties.domain;
    domain.capacity_bytes += properties.capacity_bytes;
    domain.used_bytes += used_bytes;
    // The reference fill rises as far as it must, so the fill limit does not bound a single drive.
    const uint64_t free_bytes = subtract_saturating(max_fill * properties.capacity_bytes, used_bytes);
    domain.free_bytes +=
        shares.contains(drive) ? std::min<uint64_t>(free_bytes, std::max(0.0, shares.at(drive))) : free_bytes;
  }
  const auto spaces = std::views::values(domains);
  return {spaces.begin(), spaces.end()};
}

placement::RackSet SpaceAllocator::collect_free_space(double max_fill) const {
  placement::RackSet free_space(state_.get_settings().max_pieces_per_rack);
  for (const DomainSpace& space : list_domains(max_fill))
    free_space.add_capacity(space.rack, space.domain, space.free_bytes);
  return free_space;
}

double SpaceAllocator::compute_writable_bytes(const placement::RackSet& free_space) const {
  return topology_.budget.get_writable_bytes(free_space) / data_fraction_;
}

// No space helps against a loss that leaves too few domains for the narrowest stripe.
double SpaceAllocator::compute_survivor_bytes() const {
  const placement::RackSet free_space = collect_free_space(kMaxCreditedFill);
  const std::set<uint64_t> impaired_domains = list_impaired_domains();
  const uint32_t min_width = topology_.parity_count + 1;
  double survivor_bytes = compute_writable_bytes(free_space.exclude_largest_domains(
      subtract_saturating(topology_.parity_count, impaired_domains.size()), min_width));
  const uint32_t rack_limit = state_.get_settings().max_pieces_per_rack;
  if (rack_limit == 0) return survivor_bytes;

  // `other_count` is the number of impaired domains outside the lost rack.
  const auto apply_rack_loss = [&](const placement::RackSet& other_racks, size_t other_count) {
    if (rack_limit + other_count > topology_.parity_count || other_racks.get_max_width() < min_width) return;
    const uint32_t loss_count = topology_.parity_count - rack_limit - other_count;
    survivor_bytes =
        std::min(survivor_bytes, compute_writable_bytes(other_racks.exclude_largest_domains(loss_count, min_width)));
  };
  apply_rack_loss(free_space.exclude_largest_rack(), impaired_domains.size());
  std::map<uint64_t, size_t> impaired_counts;  // By rack.
  for (const uint64_t domain : impaired_domains) ++impaired_counts[topology_.domain_racks.at(domain)];
  for (const auto& [rack, count] : impaired_counts)
    apply_rack_loss(free_space.exclude_rack(rack), impaired_domains.size() - count);
  return survivor_bytes;
}

std::set<uint64_t> SpaceAllocator::list_impaired_domains() const {
  const auto lost_domains = std::views::keys(topology_.lost_capacities);
  std::set<uint64_t> impaired_domains(lost_domains.begin(), lost_domains.end());
  for (const placement::DriveProperties& drive : topology_.drives) {
    if (drive.capacity_bytes == 0) continue;
    if (!state_.get_drive(drive.id).is_up() || exhausted_drives_.contains(drive.id) ||
        is_excluded_by_maintenance(drive.id))
      impaired_domains.insert(drive.domain);
  }
  return impaired_domains;
}

uint32_t SpaceAllocator::count_down_domains() const {
  std::set<uint64_t> up_domains;
  for (const DriveId drive : topology_.up_drives) up_domains.insert(topology_.drives[drive - 1].domain);
  placement::RackSet down_domains(state_.get_settings().max_pieces_per_rack);
  for (const auto& [domain, bytes] : topology_.domain_capacities) {
    if (!up_domains.contains(domain)) down_domains.add_capacity(topology_.domain_racks.at(domain), domain, bytes);
  }
  return down_domains.get_max_width();
}

double SpaceAllocator::compute_reference_fill() const {
  const auto get_fill = [](const DomainSpace& space) { return space.used_bytes / space.capacity_bytes; };
  std::vector<DomainSpace> domains = list_domains(/*max_fill=*/1);
  std::ranges::sort(domains, {}, get_fill);
  placement::RackSet emptiest_domains(state_.get_settings().max_pieces_per_rack);
  uint32_t width = 0;
  double fill = 0;
  for (const DomainSpace& space : domains) {
    if (width >= topology_.group_width) break;
    emptiest_domains.add_capacity(space.rack, space.domain, space.free_bytes);
    if (std::exchange(width, emptiest_domains.get_max_width()) < emptiest_domains.get_max_width())
      fill = get_fill(space);
  }
  return std::max(compute_mean_fill(), fill);
}

uint64_t SpaceAllocator::sum_reclaimable_bytes() const {
  uint64_t garbage_bytes = 0;
  for (const DriveId drive : topology_.up_drives) garbage_bytes += drives_[drive].reclaimable_bytes;
  // The stored bytes already exclude the old copies of recent moves.
  uint64_t reclaimable_bytes = subtract_saturating(garbage_bytes, sum_recently_moved_bytes());
  for (const auto& [server, written_bytes] : task_bytes_) {
    if (state_.find_server(server)->record->state() == proto::UP) reclaimable_bytes += written_bytes;
  }
  return reclaimable_bytes;
}

Status SpaceAllocator::refresh() {
  const TimePoint now = get_time();
  if (now < next_refresh_time_) return {};
  const size_t reported_count =
      std::ranges::count_if(topology_.up_drives, [&](DriveId drive) { return get_used_bytes(drive).has_value(); });
  if (2 * reported_count <= topology_.up_drives.size()) {
    return make_error(ErrorCode::kUnavailable, "only {} of {} drives have reported their space to the new leader",
                      reported_count, topology_.up_drives.size());
  }
  next_refresh_time_ = now + kRefreshInterval;

  reference_fill_ = compute_reference_fill();
  data_fraction_ = get_data_fraction(get_write_shape());
  needs_wider_stripes_ = !can_store_on_up_drives(topology_.group_width - topology_.parity_count, /*loss_count=*/0,
                                                 placement::kFillAfterRebuild);
  FreeSpace space{.budget_bytes = compute_budgeted_free_bytes(topology_, state_.get_settings(), sum_stored_bytes(),
                                                              data_fraction_) /
                                  data_fraction_,
                  .survivor_bytes = compute_survivor_bytes(),
                  .drive_bytes = compute_writable_bytes(collect_free_space(placement::kMaxWritableFill)),
                  .nearly_full_bytes = kNearlyFullFraction * topology_.budget.get_total_bytes() / data_fraction_,
                  .capacity_bytes = topology_.capacity_bytes,
                  .report_delay = get_max_report_delay(state_.get_settings()),
                  .sample_time = now,
                  .change_time = last_change_time_};
  // No rebalancing evens out the space below the drives.
  if (const double bytes = compute_underlying_budget_for_writes(); !std::isinf(bytes))
    space.budget_bytes = std::min({space.budget_bytes, bytes, space.survivor_bytes});
  drives_.resize(state_.get_drive_count() + 1);
  for (const DriveId drive : topology_.up_drives)
    space.sample_time = std::min(space.sample_time, drives_[drive].previous_report_time);
  ledger_.set_free_space(space);
  reclaimable_bytes_ = sum_reclaimable_bytes();
  // A task can end before a heartbeat shows its pieces on the destination.
  const uint64_t unmoved_bytes = monitor_.get_totals().lost_bytes + monitor_.get_totals().leaving_bytes;
  ledger_.record_stored_bytes(subtract_saturating(std::exchange(unmoved_bytes_, unmoved_bytes), unmoved_bytes));

  // The survivors bound the credit that is outstanding at one time, so they lower `df` only once they refuse writes.
  const bool is_nearly_full = space.survivor_bytes < space.nearly_full_bytes;
  free_bytes_ = std::max(0.0, std::min(space.budget_bytes, is_nearly_full ? space.survivor_bytes : space.drive_bytes));
  if (free_bytes_ > free_bytes_at_refusal_) free_bytes_at_refusal_ = 0;
  const bool is_outage = count_down_domains() > topology_.parity_count;
  const bool is_uneven = !is_outage && space.survivor_bytes < space.budget_bytes / 2;
  stranded_bytes_ = is_uneven ? space.budget_bytes - space.survivor_bytes : 0;
  return {};
}

Result<proto::AcquireSpaceCredit::Response> SpaceAllocator::acquire_credit(
    const proto::AcquireSpaceCredit::Request& request) {
  DCFS_RETURN_IF_ERROR(refresh());
  return ledger_.acquire_credit(request);
}

Status SpaceAllocator::check_blocked_request(const proto::AcquireSpaceCredit::Request& request,
                                             ReclaimableSpace reclaimable, bool may_rebalance) {
  reclaimable.pending_bytes += reclaimable_bytes_ + (may_rebalance || has_recent_moves() ? stranded_bytes_ : 0);
  reclaimable.is_moving_slots = !recent_moves_.empty() && recent_moves_.back().expiry > get_time();
  Status status = ledger_.check_blocked_request(request, reclaimable);
  if (status.get_code() == ErrorCode::kNoSpace)
    free_bytes_at_refusal_ = std::min<uint64_t>(free_bytes_, ledger_.get_free_space().nearly_full_bytes);
  return status;
}

bool SpaceAllocator::is_full() const {
  const uint64_t stripe_bytes = topology_.group_width * state_.get_settings().piece_size;
  const uint64_t nearly_full_bytes = ledger_.get_free_space().nearly_full_bytes;
  return topology_.up_domain_count > topology_.parity_count &&
         free_bytes_ <= std::max(free_bytes_at_refusal_, std::min(stripe_bytes, nearly_full_bytes));
}

Result<proto::GetCapacity::Response> SpaceAllocator::get_capacity() {
  DCFS_RETURN_IF_ERROR(refresh());
  proto::GetCapacity::Response response;
  response.set_total_bytes(topology_.budget.get_total_bytes());
  response.set_available_bytes(std::min<uint64_t>(response.total_bytes(), data_fraction_ * free_bytes_));
  return response;
}

}  // namespace dcfs::manager
