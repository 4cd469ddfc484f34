#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "common/status.h"
#include "proto/metadata.pb.h"
#include "runtime/async/executor.h"

namespace dcfs::client {

// Returns until when a mutation is certain to be allowed, or why it is not allowed any more. It may return an earlier
// time than the exact one, if that is cheaper and still after `horizon`.
using MutationGuard = std::function<Result<TimePoint>(TimePoint horizon)>;

// What a guard returns while it finds out in the background whether the mutation is allowed. It is always in the past.
inline constexpr TimePoint kUndecidedExpiryTime = TimePoint::min() + Duration(1);

// Waits until `guard`, which has returned the past `expiry_time`, may have another result.
Task<> wait_for_guard(const MutationGuard& guard, TimePoint expiry_time);

// The mutations of one session that have no answer yet, and what they mean for its renewals.
//
// A leader logs a request only before its deadline, which is a few seconds after the last renewal that the leader has
// answered. Renewals extend it while the call waits. So a call that gives up knows when its request has become void.
class PendingRequests {
 public:
  // From the response to an opening or a renewal.
  struct LeaderReport {
    uint64_t term = 0;
    int64_t time_ns = 0;
    uint64_t orphan_mark = 0;
    TimePoint send_time;
    TimePoint receipt_time;
  };

  void observe_leader(const LeaderReport& report);
  // True if no renewal so far allows the purge of an inode that had a link at `time`.
  bool delays_purges_since(TimePoint time) const { return !reports_.empty() && reports_.front().receipt_time < time; }

  // Gives `header` a new request id. If `opens_inode`, no inode that is unlinked from now on is purged until erase().
  void add(proto::RequestHeader& header, uint64_t revocation_index, bool opens_inode);
  // Gives `header` its first deadline. No deadline exceeds the time that `guard` returns, unless that is empty.
  void set_deadline(proto::RequestHeader& header, MutationGuard guard);
  // Stops extending the deadline, and makes `header` ask only for the outcome.
  void abandon(proto::RequestHeader& header);
  // True if a call waits for the request, and its guard still allows it.
  bool is_awaited(uint64_t request_id);
  uint64_t get_last_request_id() const { return last_request_id_; }
  void erase(uint64_t request_id) { requests_.erase(request_id); }
  // Returns the time from which no leader logs the request, unless its deadline is extended.
  TimePoint get_expiry_time(uint64_t request_id) const { return requests_.at(request_id).expiry_time; }

  // `revocation_index` is that of the latest revocation that the client has applied. The renewal keeps
  // delays_purges_since(lookup_time) true, for up to a session's term.
  void describe(proto::RenewSession::Request& renewal, uint64_t revocation_index, TimePoint lookup_time);
  // Call it once `renewal` is answered. Returns true if it had deadlines for an earlier leader.
  bool confirm_renewal(const proto::RenewSession::Request& renewal);

 private:
  friend class StateSerializer;

  struct Request {
    uint64_t revocation_index = 0;
    uint64_t max_orphan_mark = 0;
    bool has_deadline = false;
    bool is_abandoned = false;
    MutationGuard guard;
    TimePoint expiry_time = TimePoint::min();
  };

  proto::RequestDeadline extend_deadline(Request& request, TimePoint horizon) const;

  LeaderReport leader_;
  std::deque<LeaderReport> reports_;            // From the one whose orphan mark the latest renewal has echoed.
  std::array<Duration, 3> round_trip_times_{};  // Of the latest reports.
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Request> requests_;
};

}  // namespace dcfs::client
