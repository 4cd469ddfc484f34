#include "manager/space_allocator.h"

#include <algorithm>

#include "common/timeouts.h"
#include "placement/space.h"
#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

// Clients renew their credit three times per term.
constexpr Duration kSpareCreditTerm = timeouts::kSessionTerm;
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

}  // namespace

void SpaceAllocator::observe_drive(DriveId drive, uint64_t used_bytes) {
  if (drive >= used_bytes_.size()) used_bytes_.resize(drive + 1);
  const uint64_t previous_bytes = std::exchange(used_bytes_[drive], used_bytes).value_or(0);
  if (used_bytes != previous_bytes) last_change_time_ = get_time();
}

void SpaceAllocator::observe_server_return() { last_return_time_ = get_time(); }

std::optional<uint64_t> SpaceAllocator::get_used_bytes(DriveId drive) const {
  return drive < used_bytes_.size() ? used_bytes_[drive] : std::nullopt;
}

double SpaceAllocator::get_reference_fill() {
  std::ignore = refresh();  // Until enough drives have reported, the last value stands.
  return reference_fill_;
}

uint64_t SpaceAllocator::get_rebuild_room(DriveId drive) const {
  return subtract_saturating(kMaxRebuildFill * state_.get_drive(drive).record->capacity_bytes(),
                             get_used_bytes(drive).value_or(0));
}

Status SpaceAllocator::refresh() {
  const TimePoint now = get_time();
  if (now < next_refresh_time_) return {};
  double reported_capacity = 0;
  double reported_bytes = 0;
  size_t reported_count = 0;
  for (const DriveId drive : topology_.up_drives) {
    if (!get_used_bytes(drive)) continue;
    ++reported_count;
    reported_capacity += state_.get_drive(drive).record->capacity_bytes();
    reported_bytes += *get_used_bytes(drive);
  }
  if (2 * reported_count <= topology_.up_drives.size()) {
    return make_error(ErrorCode::kUnavailable, "only {} of {} drives have reported their space to the new leader",
                      reported_count, topology_.up_drives.size());
  }
  next_refresh_time_ = now + kRefreshInterval;

  // The drives that have not reported are taken to be filled like the others, and as unevenly.
  const double extrapolation = static_cast<double>(topology_.up_drives.size()) / reported_count;
  const double mean_fill = reported_bytes / reported_capacity;
  struct DomainSpace {
    double capacity_bytes = 0;
    double used_bytes = 0;
    uint64_t free_bytes = 0;
  };
  std::map<uint64_t, DomainSpace> domains;
  for (const DriveId drive : topology_.up_drives) {
    if (!get_used_bytes(drive) || state_.get_drive(drive).server->record->mode() == proto::MAINTENANCE) continue;
    const placement::DriveProperties& properties = topology_.drives[drive - 1];
    const uint64_t used_bytes = *get_used_bytes(drive);
    DomainSpace& domain = domains[properties.domain];
    domain.capacity_bytes += properties.capacity_bytes;
    domain.used_bytes += used_bytes;
    domain.free_bytes +=
        subtract_saturating((topology_.fill_limit + kPlacementMargin) * properties.capacity_bytes, used_bytes);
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
  // The loss of a full drive frees nothing: its pieces will be rebuilt on the others.
  const double stored_bytes = extrapolation * reported_bytes + monitor_.get_totals().lost_bytes;
  free_bytes_ = std::max(0.0, std::min({extrapolation * placement::get_placeable_bytes(domain_free_bytes, width),
                                        extrapolation * (topology_.fill_limit - mean_fill) * reported_capacity,
                                        topology_.fill_limit * topology_.capacity_bytes - stored_bytes}));
  if (free_bytes_ > free_bytes_at_refusal_) free_bytes_at_refusal_ = 0;
  expire_credit();
  return {};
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
  if (request.stored_bytes() > 0) {
    recent_stores_.push_back({std::min(request.stored_bytes(), topology_.capacity_bytes),
                              get_time() + get_max_report_delay(state_.get_settings())});
    recently_stored_bytes_ += recent_stores_.back().bytes;
  }
  Credit& credit = credits_[request.client_id()];
  get_credit_total(credit) -= credit.held_bytes;
  // Most silent clients have crashed. The buffered writes of those that return can use the placement margin.
  const uint64_t other_bytes = credit_bytes_ + recently_stored_bytes_ +
                               subtract_saturating(silent_credit_bytes_, kPlacementMargin * topology_.capacity_bytes);
  const uint64_t held_bytes = std::min(request.held_bytes(), topology_.capacity_bytes);
  const uint64_t available_bytes = subtract_saturating(free_bytes_, held_bytes + other_bytes);

  proto::AcquireSpaceCredit::Response response;
  // Waiting clients that each got too little could use none of it.
  if (available_bytes >= request.needed_bytes()) {
    response.set_granted_bytes(std::min(request.requested_bytes(), available_bytes));
  }
  response.set_max_spare_bytes(subtract_saturating(free_bytes_, other_bytes) /
                               (credits_.size() + kAnticipatedClientCount));
  const uint64_t total_bytes = held_bytes + response.granted_bytes();
  credit = {total_bytes, std::min(request.reserved_bytes(), total_bytes), get_time()};
  credit_bytes_ += total_bytes;
  return response;
}

uint64_t SpaceAllocator::get_nearly_full_bytes() const {
  return kNearlyFullFraction * topology_.fill_limit * topology_.capacity_bytes;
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
  const bool may_get_space = last_deletion_time_ > now - report_delay || free_bytes_ >= request.needed_bytes();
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
  const double data_fraction =
      1 - static_cast<double>(state_.get_settings().parity_piece_count) / topology_.group_width;
  proto::GetCapacity::Response response;
  response.set_total_bytes(data_fraction * topology_.fill_limit * topology_.capacity_bytes);
  response.set_available_bytes(std::min<uint64_t>(response.total_bytes(), data_fraction * free_bytes_));
  return response;
}

}  // namespace dcfs::manager
