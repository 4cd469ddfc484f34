#include <algorithm>

#include "client/stripe_io.h"
#include "proto/manager.pb.h"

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

// Adds to a counter for its lifetime.
class ScopedIncrement {
 public:
  ScopedIncrement(int64_t& counter, int64_t amount) : counter_(counter), amount_(amount) { counter_ += amount_; }
  ScopedIncrement(const ScopedIncrement&) = delete;
  ScopedIncrement& operator=(const ScopedIncrement&) = delete;
  ~ScopedIncrement() { counter_ -= amount_; }

 private:
  int64_t& counter_;
  int64_t amount_;
};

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
  const uint64_t initial_refusal_count = refusal_count_;
  while (get_unreserved_bytes() < raw_bytes) {
    if (refusal_count_ != initial_refusal_count) co_return last_refusal_;
    if (was_grant_partial_ && last_call_time_ >= start + kPartialGrantTimeout) {
      has_reservation_timed_out_ = true;
      co_return make_error(ErrorCode::kNoSpace, "no space for {} bytes became free in {}", file_bytes,
                           format_duration(kPartialGrantTimeout));
    }
    const ScopedIncrement demand(demanded_bytes_, raw_bytes);
    demand_changed_.notify_all();
    if (!co_await credit_changed_.wait_until(start + kReserveTimeout)) {
      co_return make_error(ErrorCode::kTimeout, "the manager granted no space for {} bytes in {}", file_bytes,
                           format_duration(kReserveTimeout));
    }
  }
  has_reservation_timed_out_ = false;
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

int64_t SpaceCredit::get_max_target_bytes() const {
  int64_t capacity = 0;
  for (const auto& [id, drive] : cluster_.get_map().get_drives().get_records()) {
    if (drive.state() == proto::UP) capacity += drive.capacity_bytes();
  }
  return std::max(kMinTargetBytes, capacity / kCapacityPerTargetByte);
}

int64_t SpaceCredit::get_spare_target_bytes() const { return std::min(target_bytes_, max_spare_bytes_); }

bool SpaceCredit::is_idle() const { return demanded_bytes_ == 0 && get_time() >= last_use_time_ + kIdleTime; }

bool SpaceCredit::needs_refill() const {
  return !is_idle() && get_unreserved_bytes() < demanded_bytes_ + get_spare_target_bytes() / 2;
}

TimePoint SpaceCredit::get_next_call_time() const {
  if (needs_refill()) return last_call_time_ + (was_grant_partial_ ? kPartialGrantRetryDelay : 0s);
  if (held_bytes_ <= 0 && unreported_bytes_ == 0) return TimePoint::max();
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

Task<> SpaceCredit::exchange_credit() {
  proto::AcquireSpaceCredit::Request request;
  if (needs_refill()) {
    const bool should_grow = !was_grant_partial_ && get_time() < last_refill_time_ + kTargetRefillInterval;
    const bool should_shrink = was_grant_partial_ || get_time() > last_refill_time_ + 4 * kTargetRefillInterval;
    if (should_grow) target_bytes_ *= 2;
    if (should_shrink) target_bytes_ /= 2;
    target_bytes_ = std::clamp(target_bytes_, kMinTargetBytes, get_max_target_bytes());
    last_refill_time_ = get_time();
    request.set_requested_bytes(
        std::max<int64_t>(0, demanded_bytes_ + get_spare_target_bytes() - get_unreserved_bytes()));
  } else if (is_idle()) {
    held_bytes_ -= std::max<int64_t>(0, get_unreserved_bytes());
  }
  request.set_client_id(client_id_);
  request.set_held_bytes(std::max<int64_t>(0, held_bytes_));
  request.set_stored_bytes(std::exchange(unreported_bytes_, 0));
  // The manager learns of an overdraft through `stored_bytes`.
  held_bytes_ = request.held_bytes();

  const auto response =
      co_await cluster_.call_leader<proto::AcquireSpaceCredit>(kManagerRaftGroup, request, kCallTimeout);
  last_call_time_ = get_time();
  const uint64_t granted_bytes = response.is_ok() ? std::min(response->granted_bytes(), request.requested_bytes()) : 0;
  held_bytes_ += granted_bytes;
  if (response.is_ok()) {
    max_spare_bytes_ = std::min<uint64_t>(response->max_spare_bytes(), get_max_target_bytes());
    held_bytes_ -= std::max<int64_t>(0, get_unreserved_bytes() - demanded_bytes_ - max_spare_bytes_);
  }
  was_grant_partial_ = granted_bytes < request.requested_bytes();
  // The manager does not see the space of files that were just deleted, so the first refusal is not final.
  if (was_grant_partial_ && (!response.is_ok() || (response->is_full() && has_reservation_timed_out_))) {
    ++refusal_count_;
    last_refusal_ = response.is_ok() ? make_error(ErrorCode::kNoSpace, "the cluster is full")
                                     : response.get_status().add_context("cannot reserve space");
  }
  credit_changed_.notify_all();
  // Lets the waiting reservations take the credit before the demand is measured again.
  co_await yield_now();
}

}  // namespace dcfs
