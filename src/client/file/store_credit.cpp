#include "client/file/store_credit.h"

namespace dcfs::client {
namespace {

// The kernel reports no eviction, so without a limit, the loads of a large data set would reserve all free space. By
// default, it lets about 0.2% of the memory become dirty pages of one FUSE mount.
constexpr uint64_t kMaxReservedLength = kGiB;
// The limit while other writers lack space. It holds the reads for all pages that one instruction needs.
constexpr uint64_t kMaxContendedLength = 4 * kMiB;
constexpr Duration kReleaseInterval = 250ms;
// A page fault must not wait for the election of a manager.
constexpr Duration kManagerTimeout = 500ms;
// The kernel tries up to three reads for one page fault.
constexpr Duration kMaxReadDelay = 3s;
constexpr Duration kMaxWriteBackDelay = 1s;

}  // namespace

Task<Result<StoreCredit::Increment>> StoreCredit::reserve_for_read(uint64_t length) {
  // Otherwise a fast reader would reuse its credit before the timer could return any.
  if (reserved_length_ > kMaxContendedLength && scheduler_.is_space_exhausted()) co_await drain_pages();
  if (reserved_length_ >= kMaxReservedLength) co_return Increment();
  Increment increment{.reservation = {}, .length = length};
  std::optional<Status> status = co_await try_reserve(increment);
  if (status && status->get_code() == ErrorCode::kNoSpace) {
    // The space for the pages that have only been loaded may suffice.
    co_await drain_pages();
    status = co_await scheduler_.reserve_space(length, get_time() + kMaxReadDelay, increment.reservation);
    DCFS_CO_RETURN_IF_ERROR(*status);
  }
  if (!status || !status->is_ok()) increment.length = 0;
  co_return increment;
}

void StoreCredit::add_increment(Increment increment) {
  if (increment.length == 0) return;
  increment.reservation.transfer_space(reservation_, increment.length);
  reserved_length_ += increment.length;
  is_draining_ = false;
  if (!std::exchange(is_timer_running_, true)) tasks_.spawn(release_excess_periodically());
}

// The kernel repeats no write-back, so an outage must not fail it. It then goes without new credit.
Task<Result<WriteReservation>> StoreCredit::reserve_for_write_back(const ShardSession& session, uint64_t length) {
  if (is_recovering_) co_return co_await scheduler_.reserve_memory(session, length);
  while (session.is_valid() && (!is_draining_ || reserved_length_ == 0)) {
    const bool has_credit = reserved_length_ > 0;
    Result<WriteReservation> reservation =
        co_await scheduler_.reserve(session, length, has_credit ? get_time() + kMaxWriteBackDelay : TimePoint::max());
    const ErrorCode code = reservation.get_code();
    if (code == ErrorCode::kIoError || code == ErrorCode::kWouldBlock)
      co_return co_await scheduler_.reserve_memory(session, length);
    if (code != ErrorCode::kNoSpace || !has_credit) co_return reservation;
    start_draining();
  }
  WriteReservation space;
  const uint64_t covered_length = is_draining_ ? std::min(length, reserved_length_) : 0;
  reservation_.transfer_space(space, covered_length);
  reserved_length_ -= covered_length;
  WriteReservation reservation = co_await scheduler_.reserve_memory(session, length);
  space.transfer_space(reservation, covered_length);
  co_return reservation;
}

void StoreCredit::start_recovery() {
  const uint64_t length = pages_.count_writable_bytes(kMaxReservedLength);
  if (length == 0) return;
  is_recovering_ = true;
  tasks_.spawn([this, length]() -> Task<> {
    Increment increment{.reservation = {}, .length = length};
    const std::optional<Status> status = co_await try_reserve(increment);
    if (status && status->is_ok()) {
      add_increment(std::move(increment));
    } else {
      co_await drain_pages();
    }
    is_recovering_ = false;
  });
}

Task<std::optional<Status>> StoreCredit::try_reserve(Increment& increment) {
  co_return co_await run_with_deadline(scheduler_.reserve_space(increment.length, get_time(), increment.reservation),
                                       get_time() + kManagerTimeout);
}

Task<> StoreCredit::drain_pages() {
  is_draining_ = true;
  co_await pages_.invalidate_writable_pages();
  release_excess();
}

void StoreCredit::start_draining() {
  if (!std::exchange(is_draining_, true)) pages_.start_invalidation_of_writable_pages();
}

void StoreCredit::release_excess() {
  const uint64_t excess_length = reserved_length_ - pages_.count_writable_bytes(reserved_length_);
  WriteReservation excess;
  reservation_.transfer_space(excess, excess_length);
  reserved_length_ -= excess_length;
}

Task<> StoreCredit::release_excess_periodically() {
  while (reserved_length_ > 0) {
    co_await sleep_for(kReleaseInterval);
    if (scheduler_.is_space_exhausted()) start_draining();
    release_excess();
  }
  is_timer_running_ = false;
}

}  // namespace dcfs::client
