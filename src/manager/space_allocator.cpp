#include "manager/space_allocator.h"

#include <algorithm>

#include "placement/space.h"
#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

constexpr Duration kCreditTerm = 30s;
constexpr Duration kReportDelay = 1s;  // Two heartbeat intervals.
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
  used_bytes_[drive] = used_bytes;
}

std::optional<uint64_t> SpaceAllocator::get_used_bytes(DriveId drive) const {
  return drive < used_bytes_.size() ? used_bytes_[drive] : std::nullopt;
}

double SpaceAllocator::get_mean_fill() {
  std::ignore = refresh();  // Until enough drives have reported, the last value stands.
  return mean_fill_;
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

  // A drive that has not reported is taken to be as full as the others.
  mean_fill_ = reported_bytes / reported_capacity;
  std::map<uint64_t, uint64_t> free_bytes_by_domain;
  for (const DriveId drive : topology_.up_drives) {
    const placement::DriveProperties& properties = topology_.drives[drive - 1];
    const uint64_t used_bytes = get_used_bytes(drive).value_or(mean_fill_ * properties.capacity_bytes);
    free_bytes_by_domain[properties.domain] +=
        subtract_saturating((topology_.fill_limit + kPlacementMargin) * properties.capacity_bytes, used_bytes);
  }
  std::vector<uint64_t> domain_free_bytes;
  domain_free_bytes.reserve(free_bytes_by_domain.size());
  for (const auto& [domain, bytes] : free_bytes_by_domain) domain_free_bytes.push_back(bytes);
  free_bytes_ = std::min<uint64_t>(
      placement::get_placeable_bytes(domain_free_bytes, std::min(topology_.group_width, topology_.up_domain_count)),
      std::max(0.0, topology_.fill_limit - mean_fill_) * reported_capacity * topology_.up_drives.size() /
          reported_count);

  std::erase_if(credits_, [&](const auto& entry) {
    if (entry.second.expiry <= now) credit_bytes_ -= entry.second.bytes;
    return entry.second.expiry <= now;
  });
  for (; !recent_stores_.empty() && recent_stores_.front().expiry <= now; recent_stores_.pop_front()) {
    recently_stored_bytes_ -= recent_stores_.front().bytes;
  }
  return {};
}

Result<proto::AcquireSpaceCredit::Response> SpaceAllocator::acquire_credit(
    const proto::AcquireSpaceCredit::Request& request) {
  DCFS_RETURN_IF_ERROR(refresh());
  if (request.stored_bytes() > 0) {
    recent_stores_.push_back({std::min(request.stored_bytes(), topology_.capacity_bytes), get_time() + kReportDelay});
    recently_stored_bytes_ += recent_stores_.back().bytes;
  }
  Credit& credit = credits_[request.client_id()];
  const uint64_t other_bytes = credit_bytes_ - credit.bytes + recently_stored_bytes_;
  const uint64_t held_bytes = std::min(request.held_bytes(), topology_.capacity_bytes);
  const uint64_t available_bytes = subtract_saturating(free_bytes_, held_bytes + other_bytes);

  proto::AcquireSpaceCredit::Response response;
  // Waiting clients that each got too little could use none of it.
  if (available_bytes >= request.needed_bytes()) {
    response.set_granted_bytes(std::min(request.requested_bytes(), available_bytes));
  }
  // Credit proves no shortage: it may be returned, and until the next call it also counts bytes that drives report.
  response.set_is_full(free_bytes_ < request.needed_bytes());
  response.set_max_spare_bytes(subtract_saturating(free_bytes_, other_bytes) /
                               (credits_.size() + kAnticipatedClientCount));
  credit_bytes_ += held_bytes + response.granted_bytes() - credit.bytes;
  credit = {held_bytes + response.granted_bytes(), get_time() + kCreditTerm};
  return response;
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
