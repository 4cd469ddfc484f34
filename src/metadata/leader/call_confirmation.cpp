#include "metadata/leader/call_confirmation.h"

#include "common/timeouts.h"

namespace dcfs::metadata {
namespace {

bool is_request_current(const Leadership& leadership, const proto::RequestHeader& header) {
  return leadership.sessions.find(header.session_id()) && leadership.check_deadline(header).is_ok();
}

bool needs_confirmation(const Leadership& leadership, const proto::RequestDeadline& deadline) {
  return deadline.term() != leadership.term || get_time().time_since_epoch() / 1ns >= deadline.confirmation_time_ns();
}

// Returns false if the client has not answered within `timeout`, or the request has no current deadline.
Task<bool> request_confirmation(Leadership& leadership, const proto::RequestHeader& header, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  const std::shared_ptr<Session> session = leadership.sessions.find(header.session_id());
  const uint64_t sequence = leadership.sessions.add_confirmation_request(header.session_id(), header.request_id());
  while (session->recalls.contains(sequence) && get_time() < deadline && is_request_current(leadership, header)) {
    co_await session->call_confirmed.wait_until(get_time() + timeouts::kMaxConfirmationAge);
  }
  co_return session->recalls.erase(sequence) == 0;
}

// Returns until when the answer would have been prompt, or nothing if the request has no current deadline.
Task<std::optional<TimePoint>> wait_for_prompt_answer(Leadership& leadership, const proto::RequestHeader& header) {
  Duration last_round_trip_time = 0s;
  for (Duration timeout = timeouts::kSessionTerm; is_request_current(leadership, header);) {
    const TimePoint start_time = get_time();
    if (!co_await request_confirmation(leadership, header, timeout)) {
      timeout *= 2;
      continue;
    }
    const Duration round_trip_time = get_time() - start_time;
    const TimePoint expiry_time =
        start_time + 2 * std::min(last_round_trip_time, round_trip_time) + timeouts::kMaxConfirmationAge;
    if (get_time() < expiry_time) co_return expiry_time;
    last_round_trip_time = round_trip_time;
  }
  co_return std::nullopt;
}

}  // namespace

Task<> confirm_call(Leadership& leadership, const proto::RequestHeader& header) {
  if (needs_confirmation(leadership, header.deadline())) co_await wait_for_prompt_answer(leadership, header);
}

Task<> confirm_late_arrival(Leadership& leadership, proto::RequestHeader& header) {
  // The times of another term refer to another clock.
  if (header.deadline().term() != leadership.term || !needs_confirmation(leadership, header.deadline())) co_return;
  if (const std::optional<TimePoint> expiry_time = co_await wait_for_prompt_answer(leadership, header)) {
    header.mutable_deadline()->set_confirmation_time_ns(expiry_time->time_since_epoch() / 1ns);
  }
}

}  // namespace dcfs::metadata
