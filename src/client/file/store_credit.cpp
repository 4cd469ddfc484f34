#include "client/file/store_credit.h"

namespace dcfs::client {
namespace {

// The kernel reports no eviction, so without a limit, the loads of a large data set would reserve all free space. By
// default, it lets about 0.2% of the memory become dirty pages of one FUSE mount.
constexpr uint64_t kMaxReservedLength = kGiB;
// The limit while other writers lack space. It holds the reads for all pages that one instruction needs.
constexpr uint64_t kMaxContendedLength = 4 * kMiB;
// Limits both the pages that are loaded on a full cluster, and the write-backs without credit. It holds the read-ahead
// of a sequential reader.
constexpr uint64_t kMaxUnreservedLength = 16 * kMiB;
constexpr Duration kUnreservedLoadLifetime = 1s;
constexpr Duration kReleaseInterval = 250ms;
// A page fault must not wait for the election of a manager.
constexpr Duration kManagerTimeout = 500ms;
// The kernel tries up to three reads for one page fault.
constexpr Duration kMaxReadDelay = 3s;
constexpr Duration kMaxWriteBackDelay = 1s;

}  // namespace

Task<Result<StoreCredit::Increment>> StoreCredit::reserve_for_read(uint64_t length, LoadPredicate is_load) {
  // Otherwise a fast reader would reuse its credit before the timer could return any.
  if (reserved_length_ > kMaxContendedLength && scheduler_.is_space_exhausted()) co_await drain_pages();
  Increment increment{.reservation = {}, .length = length};
  const auto may_load = [&]() -> Task<bool> {
    co_return overdrawn_length_ < kMaxUnreservedLength&& co_await is_load();
  };
  bool is_unreserved_load = has_unreserved_loads_ && co_await may_load();
  if (!is_unreserved_load) {
    if (reserved_length_ >= kMaxReservedLength) co_return Increment();
    const std::optional<Status> status = co_await try_reserve(increment);
    if (status && status->is_ok()) co_return increment;
    // Calls to the manager are up to 1 s apart while a write waits for space.
    const bool is_full = status ? status->get_code() == ErrorCode::kNoSpace : scheduler_.is_space_exhausted();
    if (!is_full && overdrawn_length_ < kMaxUnreservedLength) co_return Increment();
    is_unreserved_load = is_full && co_await may_load();
  }
  if (is_unreserved_load) {
    co_await admit_load(length);
    co_return Increment();
  }
  // The space for the pages that have only been loaded may suffice.
  co_await drain_pages();
  DCFS_CO_RETURN_IF_ERROR(co_await scheduler_.reserve_space(length, get_time() + kMaxReadDelay, increment.reservation));
  co_return increment;
}

Task<> StoreCredit::admit_load(uint64_t length) {
  const uint64_t max_length = reserved_length_ + kMaxUnreservedLength;
  if (pages_.count_writable_bytes(max_length) + length > max_length) co_await drain_pages();
  if (std::exchange(has_unreserved_loads_, true)) co_return;
  tasks_.spawn([this]() -> Task<> {
    co_await sleep_for(kUnreservedLoadLifetime);
    has_unreserved_loads_ = false;
    co_await drain_pages();
  });
}

void StoreCredit::add_increment(Increment increment) {
  is_draining_ = false;
  if (increment.length == 0) return;
  increment.reservation.transfer_space(reservation_, increment.length);
  reserved_length_ += increment.length;
  overdrawn_length_ = 0;
  if (!std::exchange(is_timer_running_, true)) tasks_.spawn(release_excess_periodically());
}

// The kernel repeats no write-back, so nothing may fail it. A recall or an exit can wait for it, so it hardly waits for
// credit.
Task<WriteReservation> StoreCredit::reserve_for_write_back(const ShardSession& session, uint64_t length) {
  WriteReservation reservation = co_await scheduler_.reserve_memory(session, length);
  if (is_recovering_) co_return reservation;
  if (session.is_valid() && !is_draining_ && get_time() >= write_back_retry_time_) {
    const TimePoint deadline = get_time() + kMaxWriteBackDelay;
    const std::optional<Status> status =
        co_await run_with_deadline(scheduler_.reserve_space(length, deadline, reservation), deadline + kManagerTimeout);
    if (status && status->is_ok()) {
      overdrawn_length_ = 0;
      co_return reservation;
    }
    if (status && status->get_code() == ErrorCode::kNoSpace) {
      start_draining();
    } else {
      write_back_retry_time_ = get_time() + kMaxWriteBackDelay;
    }
  }
  if (overdrawn_length_ >= kMaxUnreservedLength) start_draining();
  // The pages of an expired session are being dropped too. Any others keep their reservation for further stores.
  const uint64_t covered_length = is_draining_ || !session.is_valid() ? std::min(length, reserved_length_) : 0;
  reservation_.transfer_space(reservation, covered_length);
  reserved_length_ -= covered_length;
  overdrawn_length_ += length - covered_length;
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
