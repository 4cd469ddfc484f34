#pragma once

#include <functional>
#include <limits>
#include <optional>

#include "client/metadata/shard_session.h"
#include "client/types/range_set.h"

namespace dcfs::client {

class RangeHolds;

struct HeldRange {
  Range range;
  bool is_write = false;
  // Of a read. Every recall takes the read lease, and a new leader waits for the holds from before its term.
  bool needs_read_lease = false;
  uint64_t lease_term = std::numeric_limits<uint64_t>::max();
  // Of a write.
  uint64_t written_end = 0;         // The file is at least this long, with the bytes that are not buffered yet.
  bool has_partial_block = false;   // The buffered bytes end inside a block, which readers must not see.
  bool is_call_unfinished = false;  // Its call has certainly not returned, so nobody needs to see its bytes yet.
  bool has_pending_data = false;    // A revocation of the lease loses acknowledged bytes.
};

// A lock on a leased range of a file. While it is active, the operations of this client that conflict with it wait, and
// so do recalls. Its owner must not wait for a lease meanwhile.
class RangeHold : public HeldRange, public ListHook {
 public:
  RangeHold() = default;
  RangeHold(const RangeHold&) = delete;
  RangeHold& operator=(const RangeHold&) = delete;
  ~RangeHold() { release(); }

  // False after release(), a timeout, or the revocation of the file's leases.
  bool is_active() const { return is_linked() && (!contended_since_ || get_time() < deadline_); }
  // True if it is active and the session has been valid throughout, so that no other client can have changed the range.
  bool is_valid() const;
  // Returns how long another operation has waited for it.
  Duration get_contended_duration() const { return get_time() - contended_since_.value_or(get_time()); }
  void cancel_timeout();
  void release();

 private:
  friend RangeHolds;

  RangeHolds* owner_ = nullptr;
  uint64_t id_ = 0;
  uint64_t expiry_count_ = 0;  // Of the session.
  TimePoint deadline_;
  std::optional<TimePoint> contended_since_;
};

// The active holds on one file.
class RangeHolds {
 public:
  using Predicate = std::function<bool(const HeldRange&)>;

  explicit RangeHolds(const ShardSession& session) : session_(session) {}

  // Activates `hold`. The caller has checked for conflicts. That of a read times out, so that a slow fetch blocks
  // nobody for long, and the read then starts again.
  void add(RangeHold& hold, const HeldRange& held);
  // Ends all holds, and returns whether one had pending data.
  bool revoke_all();

  bool contains(const Predicate& predicate) const;
  uint64_t get_written_end() const;
  // Waits for the end of the holds that now exist and satisfy `predicate`. Later ones cannot starve the caller.
  Task<> wait_for_existing(Predicate predicate);
  // Waits until no hold satisfies `predicate`, and ends those that still do at `deadline`.
  Task<> end_by_deadline(Predicate predicate, TimePoint deadline);

 private:
  friend RangeHold;

  const ShardSession& session_;
  IntrusiveList<RangeHold> holds_;
  uint64_t last_id_ = 0;
  Condition released_;
};

inline bool is_any_hold(const HeldRange& /*hold*/) { return true; }
inline bool is_write_hold(const HeldRange& hold) { return hold.is_write; }
inline RangeHolds::Predicate make_overlap_predicate(Range range) {
  return [range](const HeldRange& hold) { return hold.range.overlaps(range); };
}

}  // namespace dcfs::client
