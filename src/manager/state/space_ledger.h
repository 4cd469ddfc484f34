#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "common/status.h"
#include "common/timeouts.h"
#include "proto/manager.pb.h"

namespace dcfs::manager {

// What the stored bytes leave free, before any reservation. Sizes are raw, in the stripes that clients write.
struct FreeSpace {
  double get_creditable_bytes() const { return std::min(budget_bytes, survivor_bytes); }

  double budget_bytes = 0;       // Beside the rebuild reserve. It is negative if the stored bytes exceed the budget.
  double survivor_bytes = 0;     // On the failure domains that remain after the losses that the reserve is for.
  double drive_bytes = 0;        // On the drives that are up, until they take no more stripes.
  double nearly_full_bytes = 0;  // With fewer creditable bytes, a write does not outwait the credit of other clients.
  uint64_t capacity_bytes = 0;
  Duration report_delay{};                   // Until heartbeats show what was stored.
  TimePoint sample_time = TimePoint::min();  // Every drive measured its stored bytes after this.
  TimePoint change_time = TimePoint::min();  // When those of any drive last changed.
};

// Upper bounds on the stored raw bytes that become free without an operator.
struct ReclaimableSpace {
  uint64_t pending_bytes = 0;    // The servers are freeing these.
  uint64_t orphan_bytes = 0;     // Of unlinked files, which clients may keep open.
  bool is_moving_slots = false;  // Moves keep completing, so `pending_bytes` is worth a wait of any length.
};

struct SpaceLedgerOptions {
  // Writers renew their credit three times in this. Orphans that no client keeps open are deleted within it too.
  Duration spare_credit_term = timeouts::kSessionTerm;
  Duration reserved_credit_term = timeouts::kNoProgressTimeout;
  // A write outwaits the credit of a crashed client.
  Duration blocked_write_timeout = timeouts::kNoProgressTimeout + timeouts::kProgressCheckInterval;
};
static_assert(SpaceLedgerOptions().blocked_write_timeout + SpaceLedgerOptions().spare_credit_term <
              timeouts::kIoErrorDeadline);

// Sets the reserved and the reclaimable bytes against the free space, and decides every request for space. It grants
// credit only while all credit together fits in FreeSpace::get_creditable_bytes(). It is not replicated: writers
// declare their credit with each call.
class SpaceLedger {
 public:
  using Request = proto::AcquireSpaceCredit::Request;

  // With `has_undeclared_credit`, writers may hold credit from an earlier leader.
  explicit SpaceLedger(bool has_undeclared_credit, SpaceLedgerOptions options = {});

  // Also ends the reservations that have expired.
  void set_free_space(const FreeSpace& free_space);
  const FreeSpace& get_free_space() const { return free_space_; }
  // Reserves bytes that have reached the drives, until heartbeats show them.
  void record_stored_bytes(uint64_t bytes);
  uint64_t get_reserved_bytes() const;
  // Returns the part of the credit that accepted writes need.
  uint64_t sum_buffered_bytes() const;

  // Records the credit that the writer declares, and grants what fits of its request.
  proto::AcquireSpaceCredit::Response acquire_credit(const Request& request);
  // True if a request that got no grant is blocked by stored bytes, and not only by reserved ones.
  bool lacks_space(const Request& request) const;
  // Decides on a request that got no grant: OK if its write should go on waiting, and otherwise kNoSpace or kIoError.
  // `reclaimable` matters only if lacks_space().
  Status check_blocked_request(const Request& request, const ReclaimableSpace& reclaimable);

 private:
  struct Credit {
    uint64_t held_bytes = 0;
    uint64_t reserved_bytes = 0;   // The part that buffered writes need.
    uint64_t temporary_bytes = 0;  // Of copies, whose sources are deleted afterwards.
    TimePoint renewal_time;
    bool is_silent = false;  // Its spare part has lapsed, and `silent_credit_bytes_` has the rest.
  };
  struct BlockedWrite {
    uint64_t client_id = 0;
    uint64_t needed_bytes = 0;
    TimePoint start_time;
    TimePoint expiry_time;  // Its client asks again before this, unless it has crashed.
  };
  struct TimedBytes {
    uint64_t bytes = 0;
    TimePoint end_time;
  };

  void expire_reservations();
  void record_blocked_write(const Request& request);
  void grant_write(const Request& request, uint64_t held_bytes, proto::AcquireSpaceCredit::Response& response);
  proto::AcquireSpaceCredit::CopyDecision decide_copy(const proto::AcquireSpaceCredit::Copy& copy,
                                                      uint64_t held_bytes) const;
  // Returns the most bytes that were pending since the drives' samples, which do not show them as free yet.
  uint64_t record_pending_bytes(uint64_t bytes);
  uint64_t& get_credit_total(const Credit& credit) { return credit.is_silent ? silent_credit_bytes_ : credit_bytes_; }

  const SpaceLedgerOptions options_;
  const TimePoint declaration_deadline_;  // By then the writers have declared what an earlier leader granted.
  TimePoint contention_end_time_ = TimePoint::min();  // Until then, a write counts as blocked by reservations.
  std::optional<BlockedWrite> oldest_blocked_write_;
  FreeSpace free_space_;
  std::map<uint64_t, Credit> credits_;      // By client id.
  std::deque<TimedBytes> recent_stores_;    // Until heartbeats are sure to include them.
  std::deque<TimedBytes> pending_history_;  // In descending order of bytes, and ascending order of time.
  uint64_t credit_bytes_ = 0;
  uint64_t silent_credit_bytes_ = 0;
  uint64_t temporary_bytes_ = 0;
  uint64_t recently_stored_bytes_ = 0;
  uint64_t early_granted_bytes_ = 0;  // Before `declaration_deadline_`.
};

}  // namespace dcfs::manager
