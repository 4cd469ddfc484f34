#include "client/metadata/pending_requests.h"

#include <algorithm>
#include <limits>

#include "common/timeouts.h"

namespace dcfs::client {
namespace {

constexpr Duration kMaxDeadlineDelay = timeouts::kNoProgressTimeout * 4 / 5;

static_assert(timeouts::add_clock_drift(kMaxDeadlineDelay) < timeouts::kNoProgressTimeout,
              "a request must be void when its call fails for the silence of its shard");

}  // namespace

Task<> wait_for_guard(const MutationGuard& guard, TimePoint expiry_time) {
  // The next renewal of another session tells whether the caller still has its locks.
  if (expiry_time != kUndecidedExpiryTime) co_await sleep_for(timeouts::kRetryDelay);
  for (Duration delay = 100us; expiry_time == kUndecidedExpiryTime;
       delay = std::min(2 * delay, timeouts::get_backoff_delay(0))) {
    co_await sleep_for(delay);
    const Result<TimePoint> result = guard(get_time());
    expiry_time = result.is_ok() ? *result : TimePoint::min();
  }
}

void PendingRequests::observe_leader(const LeaderReport& report) {
  leader_ = reports_.emplace_back(report);
  std::shift_left(round_trip_times_.begin(), round_trip_times_.end(), 1);
  round_trip_times_.back() = report.receipt_time - report.send_time;
}

void PendingRequests::add(proto::RequestHeader& header, uint64_t revocation_index, bool opens_inode) {
  Request& request = requests_[++last_request_id_];
  request.revocation_index = revocation_index;
  request.max_orphan_mark = opens_inode ? leader_.orphan_mark : std::numeric_limits<uint64_t>::max();
  header.set_request_id(last_request_id_);
  header.set_lowest_pending_request_id(requests_.begin()->first);
  header.set_revocation_index(revocation_index);
}

void PendingRequests::set_deadline(proto::RequestHeader& header, MutationGuard guard) {
  Request& request = requests_.at(header.request_id());
  request.has_deadline = true;
  request.guard = std::move(guard);
  *header.mutable_deadline() = extend_deadline(request, get_time() + timeouts::kClientLeaseDuration / 2);
  const Duration elapsed_time = get_time() - leader_.receipt_time;
  // A single round trip may include a partition, a pause or a failover. One that is too short costs only a
  // confirmation.
  const Duration delay = elapsed_time + 2 * std::ranges::min(round_trip_times_) + timeouts::kMaxConfirmationAge;
  header.mutable_deadline()->set_confirmation_time_ns(leader_.time_ns + delay / 1ns);
}

bool PendingRequests::is_awaited(uint64_t request_id) {
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end() || entry->second.is_abandoned) return false;
  Request& request = entry->second;
  request.is_abandoned = request.guard && !request.guard(get_time()).is_ok();
  return !request.is_abandoned;
}

void PendingRequests::abandon(proto::RequestHeader& header) {
  Request& request = requests_.at(header.request_id());
  request.is_abandoned = true;
  request.guard = nullptr;
  header.mutable_deadline()->set_is_abandoned(true);
}

void PendingRequests::describe(proto::RenewSession::Request& renewal, uint64_t revocation_index,
                               TimePoint lookup_time) {
  lookup_time = std::max(lookup_time, get_time() - timeouts::kSessionTerm);
  while (reports_.size() > 1 && reports_[1].receipt_time < lookup_time) reports_.pop_front();
  renewal.set_acknowledged_revocation_index(requests_.empty() ? revocation_index
                                                              : requests_.begin()->second.revocation_index);
  renewal.set_orphan_mark(reports_.front().orphan_mark);
  renewal.clear_request_deadlines();
  for (auto& [id, request] : requests_) {
    renewal.set_orphan_mark(std::min(renewal.orphan_mark(), request.max_orphan_mark));
    if (request.has_deadline) (*renewal.mutable_request_deadlines())[id] = extend_deadline(request, TimePoint::max());
  }
}

bool PendingRequests::confirm_renewal(const proto::RenewSession::Request& renewal) {
  bool had_earlier_term = false;
  for (const auto& [id, deadline] : renewal.request_deadlines()) {
    const auto entry = requests_.find(id);
    if (entry == requests_.end()) continue;
    if (deadline.is_abandoned()) entry->second.expiry_time = TimePoint::min();
    had_earlier_term |= deadline.term() < leader_.term;
  }
  return had_earlier_term;
}

proto::RequestDeadline PendingRequests::extend_deadline(Request& request, TimePoint horizon) const {
  // The next extension arrives two round trips after the leader's report.
  Duration delay = std::min(timeouts::kSessionTerm + 2 * (leader_.receipt_time - leader_.send_time), kMaxDeadlineDelay);
  if (request.guard && !request.is_abandoned) {
    const Result<TimePoint> limit = request.guard(horizon);
    request.is_abandoned = !limit.is_ok();
    if (limit.is_ok() && *limit < leader_.receipt_time + timeouts::add_clock_drift(delay)) {
      const Duration allowed = std::max(*limit, leader_.receipt_time) - leader_.receipt_time;
      delay = allowed - allowed / timeouts::kClockDriftDivisor;
    }
  }
  proto::RequestDeadline deadline;
  deadline.set_term(leader_.term);
  deadline.set_is_abandoned(request.is_abandoned);
  if (request.is_abandoned) return deadline;
  deadline.set_time_ns(leader_.time_ns + delay / 1ns);
  request.expiry_time = std::max(request.expiry_time, leader_.receipt_time + timeouts::add_clock_drift(delay));
  return deadline;
}

}  // namespace dcfs::client
