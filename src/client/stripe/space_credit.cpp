#include "client/stripe/space_credit.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>

#include "common/scope_exit.h"
#include "common/timeouts.h"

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
constexpr Duration kRenewalInterval = timeouts::kSessionTerm / 3;
// A stream commits once a second.
constexpr Duration kOverdueCommitAge = 2s;
constexpr Duration kPartialGrantRetryDelay = 100ms;

}  // namespace

SpaceCredit::SpaceCredit(ClusterClient& cluster, std::shared_ptr<const DriveMonitor> monitor)
    : cluster_(cluster),
      monitor_(std::move(monitor)),
      groups_(cluster.get_map()),
      client_id_(get_random()()),
      target_bytes_(kInitialTargetBytes),
      max_spare_bytes_(kInitialTargetBytes),
      last_use_time_(TimePoint::min()),
      last_call_time_(TimePoint::min()),
      last_refill_time_(TimePoint::min()) {
  scope_.spawn(maintain_credit());
}

Task<Status> SpaceCredit::reserve(int64_t raw_bytes, TimePoint deadline) {
  last_use_time_ = get_time();
  const TimePoint start_time = get_time();
  const uint64_t first_call_number = call_count_ + 1;
  std::optional<Demands::iterator> demand;
  const client::ScopeExit remove_demand([&] {
    if (demand) demands_.erase(*demand);
  });
  while (get_unreserved_bytes() < raw_bytes) {
    // The answer to an earlier call may not reflect a deletion that preceded this write.
    if (refused_call_number_ >= first_call_number && raw_bytes >= min_refused_bytes_) co_return last_refusal_;
    if (was_grant_partial_ && last_response_time_ >= deadline)
      co_return Status(ErrorCode::kNoSpace, "no space was freed in time");
    if (!demand) demand = demands_.emplace(raw_bytes, TimePoint::max());
    demand_changed_.notify_all();
    const Duration timeout = timeouts::kNoProgressTimeout + monitor_->get_timeout_extension();
    const auto get_timeout_time = [&] {
      return monitor_->get_deadline(std::max(start_time, last_response_time_), timeout);
    };
    if (!co_await credit_changed_.wait_until(get_timeout_time()) && get_time() >= get_timeout_time()) {
      co_return make_error(ErrorCode::kTimeout, "cannot reserve {} raw bytes: the manager has not answered for {}",
                           raw_bytes, format_duration(timeout));
    }
  }
  reserved_bytes_ += raw_bytes;
  if (demand) demands_.erase(*std::exchange(demand, std::nullopt));
  for (auto entry = demands_.begin(); entry != demands_.end() && entry->first <= raw_bytes; ++entry) {
    entry->second = TimePoint::max();
  }
  if (needs_refill()) demand_changed_.notify_all();
  co_return {};
}

void SpaceCredit::resize_reservation(uint64_t old_raw_bytes, uint64_t new_raw_bytes) {
  DCFS_CHECK(std::cmp_less_equal(old_raw_bytes, reserved_bytes_));
  reserved_bytes_ += new_raw_bytes - old_raw_bytes;
  if (new_raw_bytes < old_raw_bytes) credit_changed_.notify_all();
}

void SpaceCredit::release(uint64_t raw_bytes, uint64_t stored_raw_bytes) {
  resize_reservation(raw_bytes, 0);
  held_bytes_ -= stored_raw_bytes;
  unreported_bytes_ += stored_raw_bytes;
}

SpaceCredit::UncommittedStores::iterator SpaceCredit::add_uncommitted_store(uint64_t raw_bytes) {
  return uncommitted_stores_.emplace(get_time(), raw_bytes);
}

uint64_t SpaceCredit::sum_overdue_bytes() const {
  const auto sizes = std::views::values(std::ranges::subrange(
      uncommitted_stores_.begin(), uncommitted_stores_.upper_bound(get_time() - kOverdueCommitAge)));
  return std::reduce(sizes.begin(), sizes.end());
}

Task<> SpaceCredit::return_spare_credit() {
  last_use_time_ = last_call_time_ = TimePoint::min();
  demand_changed_.notify_all();
  const TimePoint deadline = get_time() + kRenewalInterval;
  while (counted_bytes_ > 0 && reserved_bytes_ == 0 && co_await credit_changed_.wait_until(deadline)) {
    last_call_time_ = TimePoint::min();
  }
}

uint64_t SpaceCredit::estimate_raw_bytes(uint64_t file_bytes) const {
  StripeLayout layout = groups_.get_widest_layout();
  layout.data_count = std::max(1, layout.data_count - layout.parity_count);
  return get_raw_size(layout, file_bytes);
}

int64_t SpaceCredit::get_demanded_bytes() const {
  const auto sizes = std::views::keys(demands_);
  return std::reduce(sizes.begin(), sizes.end());
}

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

SpaceCredit::Demands::const_iterator SpaceCredit::find_oldest_demand() const {
  return std::ranges::min_element(demands_, {}, &Demands::value_type::second);
}

TimePoint SpaceCredit::get_next_call_time() const {
  if (needs_refill()) {
    if (!was_grant_partial_) return last_call_time_;
    const Duration blocked_duration =
        demands_.empty() ? 0s : get_time() - std::min(get_time(), find_oldest_demand()->second);
    return last_call_time_ + std::clamp(blocked_duration / 16, kPartialGrantRetryDelay, kRenewalInterval);
  }
  if (counted_bytes_ == 0 && unreported_bytes_ == 0 && uncommitted_stores_.empty()) return TimePoint::max();
  return last_call_time_ + kRenewalInterval;
}

Task<> SpaceCredit::maintain_credit() {
  while (true) {
    const TimePoint call_time = get_next_call_time();
    if (get_time() >= call_time) {
      co_await exchange_credit();
    } else if (call_time == TimePoint::max() && reserved_bytes_ == 0) {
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
  const bool is_blocked = !demands_.empty() && get_unreserved_bytes() < demands_.begin()->first;
  if (is_idle() || (is_blocked && was_grant_partial_)) held_bytes_ -= std::max<int64_t>(0, get_unreserved_bytes());
  // The manager learns of an overdraft through `stored_bytes`.
  held_bytes_ = std::max<int64_t>(0, held_bytes_);

  proto::AcquireSpaceCredit::Request request;
  request.set_client_id(client_id_);
  const uint64_t overdue_bytes = sum_overdue_bytes();
  request.set_held_bytes(held_bytes_ + overdue_bytes);
  request.set_stored_bytes(std::exchange(unreported_bytes_, 0));
  request.set_reserved_bytes(reserved_bytes_ + get_demanded_bytes() + overdue_bytes);
  if (is_blocked) {
    for (auto& [raw_bytes, blocked_time] : demands_) blocked_time = std::min(blocked_time, get_time());
    // The smallest demand may get credit, and the oldest a refusal, so they take turns.
    const auto oldest = find_oldest_demand();
    const auto [raw_bytes, blocked_time] = reported_demand_bytes_ < oldest->first ? *oldest : *demands_.begin();
    reported_demand_bytes_ = raw_bytes;
    request.set_needed_bytes(std::max<int64_t>(0, raw_bytes - get_unreserved_bytes()));
    request.set_blocked_ms((get_time() - blocked_time) / 1ms);
  }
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
  const auto response = co_await cluster_.call_leader<proto::AcquireSpaceCredit>(kManagerRaftGroup, request,
                                                                                 timeouts::kNoProgressTimeout);
  last_call_time_ = get_time();
  const uint64_t granted_bytes = response.is_ok() ? std::min(response->granted_bytes(), request.requested_bytes()) : 0;
  held_bytes_ += granted_bytes;
  counted_bytes_ = request.held_bytes() + granted_bytes;
  if (response.is_ok()) {
    last_response_time_ = get_time();
    max_spare_bytes_ = std::min<uint64_t>(response->max_spare_bytes(), get_max_target_bytes());
    held_bytes_ -= std::max<int64_t>(0, get_unreserved_bytes() - get_demanded_bytes() - max_spare_bytes_);
  }
  was_grant_partial_ = granted_bytes < request.requested_bytes();
  if (was_grant_partial_ && (response.is_ok() ? response->is_full() : response.get_code() != ErrorCode::kTimeout)) {
    refused_call_number_ = call_count_;
    min_refused_bytes_ = response.is_ok() ? reported_demand_bytes_ : 0;
    last_refusal_ = response.is_ok() ? make_error(ErrorCode::kNoSpace, "the cluster is full")
                                     : response.get_status().add_context("cannot reserve space");
  }
  credit_changed_.notify_all();
  // Lets the waiting reservations take the credit before the demand is measured again.
  co_await yield_now();
}

}  // namespace dcfs
