#include "manager/space_allocator.h"

#include <algorithm>
#include <ranges>

#include "cluster/slot_retention.h"
#include "common/timeouts.h"
#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

// Clients renew their credit three times per term.
constexpr Duration kSpareCreditTerm = timeouts::kSessionTerm;
constexpr Duration kCreditRenewalInterval = kSpareCreditTerm / 3;
constexpr Duration kReservedCreditTerm = timeouts::kNoProgressTimeout;
// Spare credit returns, and the deletion of an unlinked file starts, within this time. A file that is still open may
// never be deleted.
constexpr Duration kFreedSpaceTimeout = kSpareCreditTerm + 1s;
// A write outwaits the credit of a crashed client.
constexpr Duration kBlockedWriteTimeout = kReservedCreditTerm + timeouts::kProgressCheckInterval;
static_assert(kBlockedWriteTimeout + kSpareCreditTerm < timeouts::kIoErrorDeadline);
// A server that returns has swept its drives for garbage within this time.
constexpr Duration kGarbageSweepTime = timeouts::kIoErrorDeadline / 2;
// With less than this fraction of the usable space free, a write fails rather than outwait other clients' credit.
constexpr double kNearlyFullFraction = 0.02;
constexpr Duration kRefreshInterval = 100ms;
constexpr double kMaxRebuildFill = 0.99;
// The fill limit is for the mean. Drives fill unevenly, and one takes new stripes up to at least this much above it.
constexpr double kPlacementMargin = 0.03;
// Spare credit is shared as if there were this many more clients, so that some is left for those that come later.
constexpr uint64_t kAnticipatedClientCount = 4;

constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

double get_data_fraction(GroupMonitor::Shape shape) {
  return 1 - static_cast<double>(shape.parity_count) / shape.width;
}

}  // namespace

SpaceAllocator::SpaceAllocator(const ManagerState& state, const Topology& topology, const GroupMonitor& monitor)
    : state_(state),
      topology_(topology),
      monitor_(monitor),
      declaration_deadline_(state.get_cluster().is_initialized() ? get_time() + kCreditRenewalInterval
                                                                 : TimePoint::min()) {}

void SpaceAllocator::observe_drive(DriveId drive, const proto::DriveReport& report) {
  const uint64_t used_bytes = report.has_stored_bytes() ? report.stored_bytes() : report.used_bytes();
  if (report.has_stored_bytes()) {
    exhausted_drives_.insert(drive);
  } else {
    exhausted_drives_.erase(drive);
  }
  if (drive >= used_bytes_.size()) used_bytes_.resize(drive + 1);
  report_times_.resize(used_bytes_.size());
  report_times_[drive] = get_time();
  const uint64_t previous_bytes = std::exchange(used_bytes_[drive], used_bytes).value_or(0);
  if (used_bytes != previous_bytes) last_change_time_ = get_time();
}

void SpaceAllocator::observe_server_return() { last_return_time_ = get_time(); }

void SpaceAllocator::observe_moves(uint64_t moved_bytes) {
  last_move_time_ = get_time();
  std::erase_if(recent_moves_, [&](const RecentStore& move) { return move.expiry <= last_move_time_; });
  if (moved_bytes == 0) return;
  recent_moves_.push_back({moved_bytes, last_move_time_ + kSlotDeletionDelay});
  // The heartbeats of the destinations may not show them yet.
  record_recent_store(moved_bytes);
}

bool SpaceAllocator::has_recent_moves() const {
  const Duration report_delay = get_max_report_delay(state_.get_settings());
  return last_move_time_ > get_time() - (kSlotDeletionDelay + 2 * kSlotScanInterval + 2 * report_delay);
}

std::optional<uint64_t> SpaceAllocator::get_used_bytes(DriveId drive) const {
  return drive < used_bytes_.size() ? used_bytes_[drive] : std::nullopt;
}

double SpaceAllocator::get_reference_fill() {
  std::ignore = refresh();  // Until enough drives have reported, the last value stands.
  return reference_fill_;
}

uint64_t SpaceAllocator::get_rebuild_room(DriveId drive) const {
  if (exhausted_drives_.contains(drive)) return 0;
  return subtract_saturating(kMaxRebuildFill * state_.get_drive(drive).record->capacity_bytes(),
                             get_used_bytes(drive).value_or(0));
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
  for (const DriveId drive : topology_.up_drives) capacity_bytes += topology_.drives[drive - 1].capacity_bytes;
  double used_bytes = compute_mean_fill() * capacity_bytes;
  for (const RecentStore& move : recent_moves_) {
    if (move.expiry > get_time()) used_bytes -= move.bytes;
  }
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

// Exhausted drives leave at least as much as a cluster without them would. The smallest domain bounds the smallest
// clusters, so those may hold more without the whole domains of these drives.
double SpaceAllocator::compute_budgeted_free_bytes(const Topology& topology, const ClusterSettings& settings,
                                                   double stored_bytes, double max_data_fraction) const {
  const double unusable_bytes = sum_unusable_bytes(topology);
  const std::vector<placement::ShapeUsage> shapes = list_shapes(stored_bytes);
  const auto get_free_bytes = [&](const Topology& candidate, double charged_bytes) {
    return compute_budget(candidate, settings).get_free_bytes(charged_bytes, shapes, max_data_fraction);
  };
  const double free_bytes = get_free_bytes(topology, stored_bytes + unusable_bytes);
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
  while (loss_count > 0 &&
         !can_store_on_up_drives(state_.get_settings().data_piece_count, loss_count, placement::kMaxWritableFill)) {
    --loss_count;
  }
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
  double raw_bytes = sum_stored_bytes();
  for (const auto& [client, credit] : credits_) raw_bytes += credit.reserved_bytes;
  const double free_bytes = compute_budgeted_free_bytes(topology, settings, raw_bytes);
  if (free_bytes >= std::min(0.0, compute_budgeted_free_bytes(topology_, state_.get_settings(), raw_bytes))) return {};
  return make_error(ErrorCode::kNoSpace,
                    "only {} of files would fit beside the rebuild reserve, which is {} too little",
                    format_size(compute_budget(topology, settings).get_total_bytes()), format_size(-free_bytes));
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

  const double mean_fill = compute_mean_fill();
  struct DomainSpace {
    double capacity_bytes = 0;
    double used_bytes = 0;
    uint64_t free_bytes = 0;
  };
  std::map<uint64_t, DomainSpace> domains;
  oldest_report_time_ = now;
  for (const DriveId drive : topology_.up_drives) {
    if (get_used_bytes(drive)) oldest_report_time_ = std::min(oldest_report_time_, report_times_[drive]);
    if (state_.get_drive(drive).server->record->mode() == proto::MAINTENANCE && topology_.is_maintenance_enforced())
      continue;
    const placement::DriveProperties& properties = topology_.drives[drive - 1];
    const uint64_t used_bytes = exhausted_drives_.contains(drive)
                                    ? properties.capacity_bytes
                                    : get_used_bytes(drive).value_or(mean_fill * properties.capacity_bytes);
    DomainSpace& domain = domains[properties.domain];
    domain.capacity_bytes += properties.capacity_bytes;
    domain.used_bytes += used_bytes;
    // The reference fill rises as far as it must, so the fill limit does not bound a single drive.
    domain.free_bytes += subtract_saturating(placement::kFillAfterRebuild * properties.capacity_bytes, used_bytes);
  }
  std::vector<uint64_t> domain_free_bytes;
  std::vector<double> domain_fills;
  for (const auto& [id, domain] : domains) {
    domain_free_bytes.push_back(domain.free_bytes);
    domain_fills.push_back(domain.used_bytes / domain.capacity_bytes);
  }
  const size_t width = std::min<size_t>(topology_.group_width, domains.size());
  std::ranges::sort(domain_fills);
  reference_fill_ = std::max(mean_fill, width == 0 ? 0 : domain_fills[width - 1]);
  data_fraction_ = get_data_fraction(get_write_shape());
  const double free_file_bytes =
      std::min(compute_budgeted_free_bytes(topology_, state_.get_settings(), sum_stored_bytes(), data_fraction_),
               topology_.budget.get_writable_bytes(domain_free_bytes));
  free_bytes_ = std::max(0.0, free_file_bytes / data_fraction_);
  if (free_bytes_ > free_bytes_at_refusal_) free_bytes_at_refusal_ = 0;
  needs_wider_stripes_ = !can_store_on_up_drives(topology_.group_width - topology_.parity_count, /*loss_count=*/0,
                                                 placement::kFillAfterRebuild);
  // A task can end before a heartbeat shows its pieces on the destination.
  const uint64_t unmoved_bytes = monitor_.get_totals().lost_bytes + monitor_.get_totals().leaving_bytes;
  record_recent_store(subtract_saturating(std::exchange(unmoved_bytes_, unmoved_bytes), unmoved_bytes));
  expire_credit();
  return {};
}

void SpaceAllocator::record_recent_store(uint64_t bytes) {
  if (bytes == 0) return;
  recent_stores_.push_back({bytes, get_time() + get_max_report_delay(state_.get_settings())});
  recently_stored_bytes_ += bytes;
}

void SpaceAllocator::expire_credit() {
  const TimePoint now = get_time();
  for (auto& [client, credit] : credits_) {
    if (now < credit.renewal_time + kSpareCreditTerm) continue;
    get_credit_total(credit) -= credit.held_bytes;
    credit.is_silent = true;
    credit.held_bytes = now < credit.renewal_time + kReservedCreditTerm ? credit.reserved_bytes : 0;
    silent_credit_bytes_ += credit.held_bytes;
  }
  std::erase_if(credits_, [](const auto& entry) { return entry.second.is_silent && entry.second.held_bytes == 0; });
  for (; !recent_stores_.empty() && recent_stores_.front().expiry <= now; recent_stores_.pop_front()) {
    recently_stored_bytes_ -= recent_stores_.front().bytes;
  }
}

Result<proto::AcquireSpaceCredit::Response> SpaceAllocator::acquire_credit(
    const proto::AcquireSpaceCredit::Request& request) {
  DCFS_RETURN_IF_ERROR(refresh());
  record_recent_store(std::min(request.stored_bytes(), topology_.capacity_bytes));
  Credit& credit = credits_[request.client_id()];
  get_credit_total(credit) -= credit.held_bytes;
  // Most silent clients have crashed. The buffered writes of those that return can use the placement margin.
  const uint64_t other_bytes = credit_bytes_ + recently_stored_bytes_ +
                               subtract_saturating(silent_credit_bytes_, kPlacementMargin * topology_.capacity_bytes);
  const uint64_t held_bytes = std::min(request.held_bytes(), topology_.capacity_bytes);
  uint64_t available_bytes = subtract_saturating(free_bytes_, held_bytes + other_bytes);
  // The credit that the previous leader granted may take all free space, so only the margin is certain.
  const bool is_early = get_time() < declaration_deadline_;
  if (is_early) {
    available_bytes = std::min(available_bytes,
                               subtract_saturating(kPlacementMargin * topology_.capacity_bytes, early_granted_bytes_));
  }

  proto::AcquireSpaceCredit::Response response;
  // Waiting clients that each got too little could use none of it.
  if (available_bytes >= request.needed_bytes()) {
    response.set_granted_bytes(std::min(request.requested_bytes(), available_bytes));
  }
  response.set_max_spare_bytes(subtract_saturating(free_bytes_, other_bytes) /
                               (credits_.size() + kAnticipatedClientCount));
  if (is_early) early_granted_bytes_ += response.granted_bytes();
  const uint64_t total_bytes = held_bytes + response.granted_bytes();
  credit = {total_bytes, std::min(request.reserved_bytes(), total_bytes), get_time()};
  credit_bytes_ += total_bytes;
  return response;
}

uint64_t SpaceAllocator::get_nearly_full_bytes() const {
  return kNearlyFullFraction * topology_.budget.get_total_bytes() / data_fraction_;
}

bool SpaceAllocator::lacks_space(const proto::AcquireSpaceCredit::Request& request) const {
  return free_bytes_ < std::max(request.needed_bytes(), get_nearly_full_bytes());
}

Status SpaceAllocator::check_blocked_request(const proto::AcquireSpaceCredit::Request& request,
                                             Reclamation reclamation) {
  const TimePoint now = get_time();
  const Duration blocked_duration = std::min<uint64_t>(request.blocked_ms(), kBlockedWriteTimeout / 1ms) * 1ms;
  if (!lacks_space(request)) {
    if (now < std::max(now - blocked_duration, last_change_time_) + kBlockedWriteTimeout) return {};
    return make_error(ErrorCode::kIoError,
                      "buffered writes have reserved the {} of free raw space, and none was stored in {}",
                      format_size(free_bytes_), format_duration(kBlockedWriteTimeout));
  }
  if (reclamation != Reclamation::kNone) last_deletion_time_ = now;
  if (reclamation == Reclamation::kCompaction) last_compaction_time_ = now;
  // The heartbeats may not show yet what a reclamation that has just ended has freed.
  const Duration report_delay = get_max_report_delay(state_.get_settings());
  if (last_compaction_time_ > now - 2 * report_delay && blocked_duration < kBlockedWriteTimeout) return {};
  if (last_return_time_ > now - kGarbageSweepTime && blocked_duration < kBlockedWriteTimeout) return {};
  // A slot counts twice while it moves.
  if (last_move_time_ > now - 2 * report_delay && blocked_duration < kBlockedWriteTimeout) return {};
  // A server whose heartbeat is late may have deletions to catch up on. It soon reports, or is down.
  if (oldest_report_time_ < now - report_delay) last_late_report_time_ = now;
  if (last_late_report_time_ > now - report_delay && blocked_duration < kBlockedWriteTimeout) return {};
  // A moved slot also counts twice from its entry's expiry in `recent_moves_` until its source deletes it.
  const bool may_get_space =
      last_deletion_time_ > now - report_delay || has_recent_moves() || free_bytes_ >= request.needed_bytes();
  const Duration timeout = may_get_space ? std::max(kFreedSpaceTimeout, report_delay) : report_delay;
  if (blocked_duration < std::min(timeout, kBlockedWriteTimeout)) return {};
  free_bytes_at_refusal_ = std::min(free_bytes_, get_nearly_full_bytes());
  return {ErrorCode::kNoSpace, "the cluster is full"};
}

bool SpaceAllocator::is_full() const {
  const uint64_t stripe_bytes = topology_.group_width * state_.get_settings().piece_size;
  return topology_.up_domain_count > topology_.parity_count &&
         free_bytes_ <= std::max(free_bytes_at_refusal_, std::min(stripe_bytes, get_nearly_full_bytes()));
}

Result<proto::GetCapacity::Response> SpaceAllocator::get_capacity() {
  DCFS_RETURN_IF_ERROR(refresh());
  proto::GetCapacity::Response response;
  response.set_total_bytes(topology_.budget.get_total_bytes());
  response.set_available_bytes(std::min<uint64_t>(response.total_bytes(), data_fraction_ * free_bytes_));
  return response;
}

}  // namespace dcfs::manager
