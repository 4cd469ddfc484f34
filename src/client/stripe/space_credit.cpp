#include <algorithm>
#include <numeric>

#include "client/scope_exit.h"
#include "client/stripe_io.h"

namespace dcfs {

namespace {

// The target follows usage, so that the credit in hand outlasts an election of the manager.
constexpr Duration kTargetRefillInterval = 3s;
constexpr int64_t kMinTargetBytes = kMiB;
constexpr int64_t kInitialTargetBytes = 32 * kMiB;
// One client's unused credit is at most this fraction of the cluster.
constexpr int64_t kCapacityPerTargetByte = 64;
constexpr Duration kIdleTime = 2s;
// Each renewal gives up what has become too much spare credit, which other clients may be waiting for.
constexpr Duration kRenewalInterval = 1s;
// Credit that others return and the space of deleted files arrive within this time. The rest may never arrive.
constexpr Duration kPartialGrantTimeout = 4s;
constexpr Duration kPartialGrantRetryDelay = 100ms;
constexpr Duration kCallTimeout = 60s;
constexpr Duration kReserveTimeout = 60s;

}  // namespace

SpaceCredit::SpaceCredit(ClusterClient& cluster)
    : cluster_(cluster),
      groups_(cluster.get_map()),
      client_id_(get_random()()),
      target_bytes_(kInitialTargetBytes),
      max_spare_bytes_(kInitialTargetBytes),
      last_use_time_(TimePoint::min()),
      last_call_time_(TimePoint::min()),
      last_refill_time_(TimePoint::min()) {
  scope_.spawn(maintain_credit());
}

Task<Status> SpaceCredit::reserve(uint64_t file_bytes) {
  last_use_time_ = get_time();
  const int64_t raw_bytes = estimate_raw_bytes(file_bytes);
  const TimePoint start = last_use_time_;
  const uint64_t first_call_number = call_count_ + 1;
  while (get_unreserved_bytes() < raw_bytes) {
    // The answer to an earlier call may not reflect a deletion that preceded this write.
    if (refused_call_number_ >= first_call_number) co_return last_refusal_;
    if (was_grant_partial_ && last_call_time_ >= start + kPartialGrantTimeout) {
      co_return make_error(ErrorCode::kNoSpace, "no space for {} bytes became free in {}", file_bytes,
                           format_duration(kPartialGrantTimeout));
    }
    const auto demand = demands_.insert(raw_bytes);
    const client::ScopeExit remove_demand([this, demand] { demands_.erase(demand); });
    demand_changed_.notify_all();
    if (!co_await credit_changed_.wait_until(start + kReserveTimeout)) {
      co_return make_error(ErrorCode::kTimeout, "the manager granted no space for {} bytes in {}", file_bytes,
                           format_duration(kReserveTimeout));
    }
  }
  reserved_file_bytes_ += file_bytes;
  if (needs_refill()) demand_changed_.notify_all();
  co_return {};
}

void SpaceCredit::release(uint64_t file_bytes, bool was_stored) {
  DCFS_CHECK(file_bytes <= reserved_file_bytes_);
  reserved_file_bytes_ -= file_bytes;
  if (was_stored) {
    const int64_t raw_bytes = estimate_raw_bytes(file_bytes);
    held_bytes_ -= raw_bytes;
    unreported_bytes_ += raw_bytes;
  }
  credit_changed_.notify_all();
}

int64_t SpaceCredit::estimate_raw_bytes(uint64_t file_bytes) const {
  return get_raw_size(groups_.get_widest_layout(), file_bytes);
}

// Small writes usually merge before they are stored, so the reservations count as one run of stripes. If they do not
// merge, release() charges the difference.
int64_t SpaceCredit::get_unreserved_bytes() const { return held_bytes_ - estimate_raw_bytes(reserved_file_bytes_); }

int64_t SpaceCredit::get_demanded_bytes() const { return std::reduce(demands_.begin(), demands_.end()); }

int64_t SpaceCredit::get_max_target_bytes() const {
  int64_t capacity = 0;
  for (const auto& [id, drive] : cluster_.get_map().get_drives().get_records()) {
    if (drive.state() == proto::UP) capacity += drive.capacity_bytes();
  }
  return std::max(kMinTargetBytes, capacity / kCapacityPerTargetByte);
}

int64_t SpaceCredit::get_spare_target_bytes() const { return std::min(target_bytes_, max_spare_bytes_); }

bool SpaceCredit::is_idle() const { return demands_.empty() && get_time() >= last_use_time_ + kIdleTime; }

bool SpaceCredit::needs_refill() const {
  return !is_idle() && get_unreserved_bytes() < get_demanded_bytes() + get_spare_target_bytes() / 2;
}

TimePoint SpaceCredit::get_next_call_time() const {
  if (needs_refill()) return last_call_time_ + (was_grant_partial_ ? kPartialGrantRetryDelay : 0s);
  if (counted_bytes_ == 0 && unreported_bytes_ == 0) return TimePoint::max();
  return last_call_time_ + kRenewalInterval;
}

Task<> SpaceCredit::maintain_credit() {
  while (true) {
    const TimePoint call_time = get_next_call_time();
    if (get_time() >= call_time) {
      co_await exchange_credit();
    } else if (call_time == TimePoint::max() && reserved_file_bytes_ == 0) {
      co_await demand_changed_.wait();
    } else {
      co_await demand_changed_.wait_until(std::min(call_time, get_time() + kIdleTime / 2));
    }
  }
}

void SpaceCredit::adapt_target() {
  const bool should_grow = !was_grant_partial_ && get_time() < last_refill_time_ + kTargetRefillInterval;
  const bool should_shrink = was_grant_partial_ || get_time() > last_refill_time_ + 4 * kTargetRefillInterval;
  if (should_grow) target_bytes_ *= 2;
  if (should_shrink) target_bytes_ /= 2;
  target_bytes_ = std::clamp(target_bytes_, kMinTargetBytes, get_max_target_bytes());
  last_refill_time_ = get_time();
}

proto::AcquireSpaceCredit::Request SpaceCredit::prepare_request() {
  // Credit that suffices for no waiting write may complete another client's.
  const bool is_blocked = !demands_.empty() && get_unreserved_bytes() < *demands_.begin();
  if (is_idle() || (is_blocked && was_grant_partial_)) held_bytes_ -= std::max<int64_t>(0, get_unreserved_bytes());
  // The manager learns of an overdraft through `stored_bytes`.
  held_bytes_ = std::max<int64_t>(0, held_bytes_);

  proto::AcquireSpaceCredit::Request request;
  request.set_client_id(client_id_);
  request.set_held_bytes(held_bytes_);
  request.set_stored_bytes(std::exchange(unreported_bytes_, 0));
  if (is_blocked) request.set_needed_bytes(std::max<int64_t>(0, *demands_.begin() - get_unreserved_bytes()));
  if (needs_refill()) {
    adapt_target();
    request.set_requested_bytes(
        std::max<int64_t>(0, get_demanded_bytes() + get_spare_target_bytes() - get_unreserved_bytes()));
  }
  return request;
}

Task<> SpaceCredit::exchange_credit() {
  const proto::AcquireSpaceCredit::Request request = prepare_request();
  ++call_count_;
  const auto response =
      co_await cluster_.call_leader<proto::AcquireSpaceCredit>(kManagerRaftGroup, request, kCallTimeout);
  last_call_time_ = get_time();
  const uint64_t granted_bytes = response.is_ok() ? std::min(response->granted_bytes(), request.requested_bytes()) : 0;
  held_bytes_ += granted_bytes;
  counted_bytes_ = request.held_bytes() + granted_bytes;
  if (response.is_ok()) {
    max_spare_bytes_ = std::min<uint64_t>(response->max_spare_bytes(), get_max_target_bytes());
    held_bytes_ -= std::max<int64_t>(0, get_unreserved_bytes() - get_demanded_bytes() - max_spare_bytes_);
  }
  was_grant_partial_ = granted_bytes < request.requested_bytes();
  if (was_grant_partial_ && (!response.is_ok() || response->is_full())) {
    refused_call_number_ = call_count_;
    last_refusal_ = response.is_ok() ? make_error(ErrorCode::kNoSpace, "the cluster is full")
                                     : response.get_status().add_context("cannot reserve space");
  }
  credit_changed_.notify_all();
  // Lets the waiting reservations take the credit before the demand is measured again.
  co_await yield_now();
}

}  // namespace dcfs
