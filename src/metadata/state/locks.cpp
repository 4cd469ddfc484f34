#include "metadata/state/locks.h"

#include <vector>

#include "metadata/range.h"

namespace dcfs::metadata {
namespace {

using proto::FileLock;

proto::LockList read_locks(const KeyValueReader& state, InodeId inode_id) {
  return read_record<proto::LockList>(state, make_key(Table::kLocks, inode_id)).value_or(proto::LockList());
}

// Stores `list`, in which only the locks of `session_id` have changed.
void write_locks(Update& update, InodeId inode_id, SessionId session_id, const proto::LockList& list) {
  if (list.locks().empty()) {
    update.erase(make_key(Table::kLocks, inode_id));
  } else {
    update.put(make_key(Table::kLocks, inode_id), list);
  }
  const std::string index_key = make_key(Table::kSessionLocks, session_id, inode_id);
  if (std::ranges::any_of(list.locks(), [&](const auto& held) { return held.session_id() == session_id; })) {
    update.put(index_key, "");
  } else {
    update.erase(index_key);
  }
}

Range get_lock_range(const FileLock& lock) { return lock.is_flock() ? kWholeFile : to_range(lock.range()); }

bool has_same_owner(const proto::HeldLock& held, SessionId session_id, const FileLock& lock) {
  return held.session_id() == session_id && held.lock().owner() == lock.owner() &&
         held.lock().is_flock() == lock.is_flock();
}

void add_lock(proto::LockList& list, SessionId session_id, const FileLock& lock, Range range) {
  proto::HeldLock& held = *list.add_locks();
  held.set_session_id(session_id);
  *held.mutable_lock() = lock;
  *held.mutable_lock()->mutable_range() = to_message(range);
}

// Splits the owner's locks of another type around `lock`, and merges it with those of the same type that it touches.
proto::LockList replace_locks(const proto::LockList& list, SessionId session_id, const FileLock& lock) {
  const Range range = get_lock_range(lock);
  Range merged = range;
  proto::LockList result;
  for (const proto::HeldLock& held : list.locks()) {
    const Range held_range = get_lock_range(held.lock());
    if (!has_same_owner(held, session_id, lock)) {
      *result.add_locks() = held;
    } else if (held.lock().type() == lock.type() && held_range.begin <= range.end && range.begin <= held_range.end) {
      merged = {std::min(merged.begin, held_range.begin), std::max(merged.end, held_range.end)};
    } else {
      for (const Range part : held_range.subtract(range)) add_lock(result, session_id, held.lock(), part);
    }
  }
  if (lock.type() != FileLock::UNLOCKED) add_lock(result, session_id, lock, merged);
  return result;
}

}  // namespace

std::optional<proto::HeldLock> find_conflicting_lock(const KeyValueReader& state, InodeId inode_id,
                                                     SessionId session_id, const FileLock& lock) {
  if (lock.type() == FileLock::UNLOCKED) return std::nullopt;
  const proto::LockList list = read_locks(state, inode_id);
  for (const proto::HeldLock& held : list.locks()) {
    if (held.lock().is_flock() == lock.is_flock() && !has_same_owner(held, session_id, lock) &&
        (lock.type() == FileLock::EXCLUSIVE || held.lock().type() == FileLock::EXCLUSIVE) &&
        get_lock_range(held.lock()).overlaps(get_lock_range(lock))) {
      return held;
    }
  }
  return std::nullopt;
}

Status set_lock(Update& update, const proto::SetLock::Request& request) {
  const InodeId inode_id = request.inode_id();
  const SessionId session_id = update.get_session_id();
  const FileLock& lock = request.lock();
  if (!FileLock::Type_IsValid(lock.type())) {
    return make_error(ErrorCode::kInvalidArgument, "lock type {} is unknown", static_cast<int>(lock.type()));
  }
  DCFS_RETURN_IF_ERROR(check_range(to_message(get_lock_range(lock))));
  if (lock.type() != FileLock::UNLOCKED) {
    DCFS_RETURN_IF_ERROR(read_inode(update.get_state(), inode_id));
  }
  if (const auto conflict = find_conflicting_lock(update.get_state(), inode_id, session_id, lock)) {
    if (request.wait_ms() > 0) return make_error(ErrorCode::kStaleVersion, "inode {} was locked meanwhile", inode_id);
    *update.get_outcome().mutable_conflict() = conflict->lock();
    return {};
  }
  const proto::LockList list = replace_locks(read_locks(update.get_state(), inode_id), session_id, lock);
  if (list.locks_size() > kMaxLockCount) {
    return make_error(ErrorCode::kNoSpace, "inode {} already has {} locks", inode_id, kMaxLockCount);
  }
  write_locks(update, inode_id, session_id, list);
  return {};
}

void release_session_locks(Update& update, SessionId session_id) {
  std::vector<InodeId> inode_ids;
  scan_prefix(update.get_state(), make_key(Table::kSessionLocks, session_id),
              [&](std::string_view key, std::string_view) { inode_ids.push_back(get_key_id(key, 1)); });
  for (const InodeId inode_id : inode_ids) {
    const proto::LockList list = read_locks(update.get_state(), inode_id);
    proto::LockList remainder;
    for (const proto::HeldLock& held : list.locks()) {
      if (held.session_id() != session_id) *remainder.add_locks() = held;
    }
    write_locks(update, inode_id, session_id, remainder);
  }
}

}  // namespace dcfs::metadata
