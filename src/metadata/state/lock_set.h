#pragma once

#include "metadata/range.h"
#include "metadata/state/update.h"

namespace dcfs::metadata {

struct LockChanges {
  std::vector<proto::HeldLock> removed;
  std::vector<proto::HeldLock> remainders;  // What is left of those, in the same order.
  std::vector<proto::HeldLock> added;
};

// The stored advisory locks of one inode. The first few are in one record, which needs no scan. Further ones have a
// record each, ordered by offset within classes of similar length, so that a search reads only the locks near its
// range.
class LockSet {
 public:
  LockSet(const KeyValueReader& state, InodeId inode_id);

  int get_count() const;
  // Visits the locks that overlap or adjoin `range`, until `visitor` returns false.
  void visit(Range range, const std::function<bool(const proto::HeldLock&)>& visitor) const;
  // Removes and then adds locks, all of which belong to `session_id`.
  void replace(Update& update, SessionId session_id, const LockChanges& changes);

 private:
  std::string make_overflow_key(const proto::HeldLock& held) const;
  void add_lock(Update& update, const proto::HeldLock& held);
  void change_overflow_count(const proto::HeldLock& held, int difference);

  const KeyValueReader& state_;
  const InodeId inode_id_;
  proto::LockList list_;
};

}  // namespace dcfs::metadata
