#include "metadata/state/locks.h"

#include <vector>

#include "metadata/state/lock_set.h"

namespace dcfs::metadata {
namespace {

using proto::FileLock;

Range get_lock_range(const FileLock& lock) { return lock.is_flock() ? kWholeFile : Range::from_proto(lock.range()); }

bool has_same_owner(const proto::HeldLock& held, SessionId session_id, const FileLock& lock) {
  return held.session_id() == session_id && held.lock().owner() == lock.owner() &&
         held.lock().is_flock() == lock.is_flock();
}

void add_lock(std::vector<proto::HeldLock>& locks, SessionId session_id, const FileLock& lock, Range range) {
  proto::HeldLock& held = locks.emplace_back();
  held.set_session_id(session_id);
  *held.mutable_lock() = lock;
  *held.mutable_lock()->mutable_range() = range.to_proto();
}

// Splits the owner's locks of another type around `lock`, and merges it with those of the same type that it touches.
LockChanges plan_changes(const LockSet& locks, SessionId session_id, const FileLock& lock) {
  const Range range = get_lock_range(lock);
  Range merged = range;
  LockChanges changes;
  locks.visit(range, [&](const proto::HeldLock& held) {
    if (!has_same_owner(held, session_id, lock)) return true;
    changes.removed.push_back(held);
    const Range locked_range = get_lock_range(held.lock());
    if (held.lock().type() == lock.type()) {
      merged = {std::min(merged.begin, locked_range.begin), std::max(merged.end, locked_range.end)};
    } else {
      for (const Range part : locked_range.subtract(range)) add_lock(changes.remainders, session_id, held.lock(), part);
    }
    return true;
  });
  if (lock.type() != FileLock::UNLOCKED) add_lock(changes.added, session_id, lock, merged);
  return changes;
}

}  // namespace

std::optional<proto::HeldLock> find_conflicting_lock(const KeyValueReader& state, InodeId inode_id,
                                                     SessionId session_id, const FileLock& lock) {
  if (lock.type() == FileLock::UNLOCKED) return std::nullopt;
  std::optional<proto::HeldLock> conflict;
  LockSet(state, inode_id).visit(get_lock_range(lock), [&](const proto::HeldLock& held) {
    if (held.lock().is_flock() == lock.is_flock() && !has_same_owner(held, session_id, lock) &&
        (lock.type() == FileLock::EXCLUSIVE || held.lock().type() == FileLock::EXCLUSIVE) &&
        get_lock_range(held.lock()).overlaps(get_lock_range(lock))) {
      conflict = held;
    }
    return !conflict;
  });
  return conflict;
}

std::set<SessionId> list_lock_holders(const KeyValueReader& state, InodeId inode_id) {
  std::set<SessionId> holder_ids;
  LockSet(state, inode_id).visit(kWholeFile, [&](const proto::HeldLock& held) {
    holder_ids.insert(held.session_id());
    return true;
  });
  return holder_ids;
}

Status set_lock(Update& update, const proto::SetLock::Request& request) {
  const InodeId inode_id = request.inode_id();
  const SessionId session_id = update.get_session_id();
  const FileLock& lock = request.lock();
  if (!FileLock::Type_IsValid(lock.type())) {
    return make_error(ErrorCode::kInvalidArgument, "lock type {} is unknown", static_cast<int>(lock.type()));
  }
  DCFS_RETURN_IF_ERROR(check_range(get_lock_range(lock).to_proto()));
  if (lock.type() != FileLock::UNLOCKED) {
    DCFS_RETURN_IF_ERROR(read_inode(update.get_state(), inode_id));
  }
  if (const auto conflict = find_conflicting_lock(update.get_state(), inode_id, session_id, lock)) {
    if (request.wait_ms() > 0) return make_error(ErrorCode::kStaleVersion, "inode {} was locked meanwhile", inode_id);
    *update.get_outcome().mutable_conflict() = conflict->lock();
    return {};
  }
  LockSet locks(update.get_state(), inode_id);
  const LockChanges changes = plan_changes(locks, session_id, lock);
  if (locks.get_count() + std::ssize(changes.remainders) + std::ssize(changes.added) - std::ssize(changes.removed) >
      kMaxLockCount) {
    return make_error(ErrorCode::kNoSpace, "inode {} already has {} locks", inode_id, kMaxLockCount);
  }
  locks.replace(update, session_id, changes);
  return {};
}

size_t release_inode_locks(Update& update, SessionId session_id, InodeId inode_id) {
  LockSet locks(update.get_state(), inode_id);
  std::vector<proto::HeldLock> removed;
  locks.visit(kWholeFile, [&](const proto::HeldLock& held) {
    if (held.session_id() == session_id) removed.push_back(held);
    return true;
  });
  const size_t count = removed.size();
  locks.replace(update, session_id, {.removed = std::move(removed)});
  return count;
}

}  // namespace dcfs::metadata
