#pragma once

#include <functional>
#include <limits>
#include <optional>

#include "client/metadata/shard_session.h"
#include "client/types/range_set.h"

namespace dcfs::client {

class RangeLocks;

struct LockedRange {
  Range range;
  bool is_write = false;
  // Of a read. Every recall takes the read lease, and a new leader waits for the range locks from before its term.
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
class RangeLock : public LockedRange, public ListHook {
 public:
  RangeLock() = default;
  RangeLock(const RangeLock&) = delete;
  RangeLock& operator=(const RangeLock&) = delete;
  ~RangeLock() { release(); }

  // False after release(), a timeout, or the revocation of the file's leases.
  bool is_active() const { return is_linked() && (!contended_since_ || get_time() < deadline_); }
  // True if it is active and the session has been valid throughout, so that no other client can have changed the range.
  bool is_valid() const;
  // Returns how long another operation has waited for it.
  Duration get_contended_duration() const { return get_time() - contended_since_.value_or(get_time()); }
  void cancel_timeout();
  void release();

 private:
  friend RangeLocks;

  RangeLocks* owner_ = nullptr;
  uint64_t id_ = 0;
  uint64_t expiry_count_ = 0;  // Of the session.
  TimePoint deadline_;
  std::optional<TimePoint> contended_since_;
};

// The active range locks on one file.
class RangeLocks {
 public:
  using Predicate = std::function<bool(const LockedRange&)>;

  explicit RangeLocks(const ShardSession& session) : session_(session) {}

  // Activates `range_lock`. The caller has checked for conflicts. That of a read times out, so that a slow fetch blocks
  // nobody for long, and the read then starts again.
  void add(RangeLock& range_lock, const LockedRange& locked);
  // Ends all range locks, and returns whether one had pending data.
  bool revoke_all();

  bool contains(const Predicate& predicate) const;
  uint64_t get_written_end() const;
  // Waits for the end of the range locks that now exist and satisfy `predicate`. Later ones cannot starve the caller.
  Task<> wait_for_existing(Predicate predicate);
  // Waits until no range lock satisfies `predicate`, and ends those that still do at `deadline`.
  Task<> end_by_deadline(Predicate predicate, TimePoint deadline);

 private:
  friend RangeLock;

  const ShardSession& session_;
  IntrusiveList<RangeLock> range_locks_;
  uint64_t last_id_ = 0;
  Condition released_;
};

inline bool is_any_range_lock(const LockedRange& /*range_lock*/) { return true; }
inline bool is_write_lock(const LockedRange& range_lock) { return range_lock.is_write; }
inline RangeLocks::Predicate make_overlap_predicate(Range range) {
  return [range](const LockedRange& range_lock) { return range_lock.range.overlaps(range); };
}

}  // namespace dcfs::client
