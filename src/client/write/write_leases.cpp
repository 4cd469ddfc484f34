#include "client/write/write_leases.h"

#include "common/scope_exit.h"

namespace dcfs::client {
namespace {

// A repeated recall looks like one that overtook its grant, and our request may be queued behind it.
constexpr Duration kGrantArrivalTimeout = 100ms;
constexpr Duration kIdleTime = 1s;
// Random writes show no writer's position, and must not fill memory.
constexpr size_t kMaxUsedRangeCount = 4096;

}  // namespace

bool WriteLeases::is_changing(Range range) const {
  return is_acquiring(range) || std::ranges::any_of(releasing_ranges_, std::bind_front(&Range::overlaps, range));
}

bool WriteLeases::needs_new_grant(Range range, LeasePurpose purpose) const {
  if (purpose == LeasePurpose::kWriting) return quota_exempt_ranges_.overlaps(range);
  return purpose == LeasePurpose::kMapping && unchecked_ranges_.overlaps(range) && session_.squashes_root();
}

Task<Result<proto::AcquireWriteLease::Response>> WriteLeases::acquire(Range range, LeasePurpose purpose) {
  const auto acquisition = acquisitions_.insert(acquisitions_.end(), {.range = range});
  const ScopeExit end_acquisition([this, acquisition] {
    acquisitions_.erase(acquisition);
    changed_.notify_all();
  });
  const uint64_t incarnation = session_.get_incarnation();
  const uint64_t fencing_count = session_.get_fencing_count();
  const auto wire_purpose = static_cast<proto::AcquireWriteLease::Purpose>(purpose);
  auto grant = co_await metadata_.acquire_write_lease(inode_, range, wire_purpose, /*checks_execution=*/true);
  if (grant.get_code() == ErrorCode::kExecutableBusy && purpose != LeasePurpose::kWriting) {
    grant = co_await metadata_.acquire_write_lease(inode_, range, wire_purpose, /*checks_execution=*/false);
    ++read_only_grant_count_;
  }
  if (incarnation != session_.get_incarnation()) co_return proto::AcquireWriteLease::Response();
  DCFS_CO_RETURN_IF_ERROR(grant);
  if (fencing_count != session_.get_fencing_count()) co_return grant;
  add_grant(Range::from_proto(grant->granted()), grant->write_lease());
  if (purpose == LeasePurpose::kMapping) mapping_ranges_.add(Range::from_proto(grant->granted()));
  if (grant->is_quota_exempt()) quota_exempt_ranges_.add(Range::from_proto(grant->granted()));
  if (grant->is_quota_exempt() && purpose == LeasePurpose::kReading)
    unchecked_ranges_.add(Range::from_proto(grant->granted()));
  for (const proto::Recall& release : acquisition->releases) {
    if (!is_ordered_before(release.order(), grant->write_lease()))
      remove_range(Range::from_proto(release.write_range()));
  }
  co_return grant;
}

Task<Status> WriteLeases::check_not_executed(Duration timeout) {
  const uint64_t grant_count = read_only_grant_count_;
  DCFS_CO_RETURN_IF_ERROR(co_await metadata_.check_not_executed(inode_, timeout));
  checked_grant_count_ = std::max(checked_grant_count_, grant_count);
  co_return Status();
}

void WriteLeases::add_grant(Range range, const proto::LeaseOrder& order) {
  ranges_.add(range);
  quota_exempt_ranges_.remove(range);
  unchecked_ranges_.remove(range);
  if (!latest_grant_ || is_ordered_before(*latest_grant_, order)) latest_grant_ = order;
}

void WriteLeases::record_use(Range range) {
  if (used_ranges_.get_run_count() >= kMaxUsedRangeCount) used_ranges_.clear();
  used_ranges_.add(range);
  last_use_time_ = get_time();
}

bool WriteLeases::is_idle() const { return !is_acquiring() && get_time() >= last_use_time_ + kIdleTime; }

Task<> WriteLeases::wait_for_grant(Range range) {
  const TimePoint deadline = get_time() + kGrantArrivalTimeout;
  while (is_acquiring(range) && !ranges_.overlaps(range) && co_await changed_.wait_until(deadline)) {
  }
}

proto::Recall WriteLeases::begin_release(proto::Recall recall, uint64_t max_end) {
  Range range = Range::from_proto(recall.write_range());
  range.end = std::min(find_next_writer(range.end), max_end);
  *recall.mutable_write_range() = range.to_proto();
  remove_range(range);
  used_ranges_.remove(range);
  for (Acquisition& acquisition : acquisitions_) acquisition.releases.push_back(recall);
  releasing_ranges_.push_back(range);
  return recall;
}

void WriteLeases::end_release(const proto::Recall& release) {
  releasing_ranges_.erase(std::ranges::find(releasing_ranges_, Range::from_proto(release.write_range())));
  changed_.notify_all();
}

void WriteLeases::clear() {
  ranges_.clear();
  mapping_ranges_.clear();
  used_ranges_.clear();
}

std::optional<proto::LeaseOrder> WriteLeases::release_all() {
  clear();
  return std::exchange(latest_grant_, std::nullopt);
}

bool WriteLeases::is_acquiring(Range range) const {
  return std::ranges::any_of(acquisitions_, std::bind_front(&Range::overlaps, range), &Acquisition::range);
}

void WriteLeases::remove_range(Range range) {
  ranges_.remove(range);
  mapping_ranges_.remove(range);
}

uint64_t WriteLeases::find_next_writer(uint64_t offset) const {
  if (is_idle()) return kWholeFile.end;
  uint64_t next_offset = used_ranges_.find_next_begin(offset);
  for (const Acquisition& acquisition : acquisitions_) {
    if (acquisition.range.begin >= offset) next_offset = std::min(next_offset, acquisition.range.begin);
  }
  return next_offset;
}

}  // namespace dcfs::client
