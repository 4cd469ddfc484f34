#include "client/lock_table.h"

namespace dcfs::client {

Task<Result<std::optional<proto::FileLock>>> LockTable::set_lock(proto::SetLock::Request request) {
  ShardSession& session = sessions_.get_session(request.inode_id());
  const Duration timeout = kOperationTimeout + std::chrono::milliseconds(request.wait_ms());
  DCFS_CO_RETURN_IF_ERROR(co_await session.wait_until_valid(get_time() + timeout));
  const uint64_t incarnation = session.get_incarnation();
  const proto::FileLock& lock = request.lock();
  const OwnerKey key{request.inode_id(), lock.owner(), lock.is_flock()};
  ++owners_[key].unanswered_count;
  proto::SetLock::Response response;
  // A revocation may have overtaken the response. Setting the lock again is harmless if it has not.
  for (std::optional<uint64_t> fencing_count; fencing_count != session.get_fencing_count();) {
    fencing_count = session.get_fencing_count();
    DCFS_CO_ASSIGN_OR_RETURN(response, co_await session.mutate<proto::SetLock>(request, timeout));
    if (incarnation != session.get_incarnation()) {
      co_return make_error(ErrorCode::kIoError, "the session ended while it locked inode {}", request.inode_id());
    }
  }

  OwnerLocks& locks = owners_[key];
  locks.session_pin = session.pin_session();
  locks.unanswered_count -= std::min<size_t>(locks.unanswered_count, 1);
  if (!response.has_conflict() && !request.test_only()) {
    const Range range = lock.is_flock() ? kWholeFile : Range::from_proto(lock.range());
    if (lock.type() == proto::FileLock::UNLOCKED) {
      locks.ranges.remove(range);
    } else {
      locks.ranges.add(range);
    }
  }
  if (locks.ranges.is_empty() && locks.unanswered_count == 0) owners_.erase(key);
  co_return response.has_conflict() ? std::optional(response.conflict()) : std::nullopt;
}

Task<Status> LockTable::release_locks(InodeId inode, uint64_t owner, bool is_flock) {
  const auto position = owners_.find({inode, owner, is_flock});
  if (position == owners_.end()) co_return Status();
  position->second.unanswered_count = 0;
  proto::SetLock::Request request;
  request.set_inode_id(inode);
  proto::FileLock& lock = *request.mutable_lock();
  lock.set_type(proto::FileLock::UNLOCKED);
  *lock.mutable_range() = kWholeFile.to_proto();
  lock.set_owner(owner);
  lock.set_is_flock(is_flock);
  co_return (co_await set_lock(std::move(request))).get_status();
}

bool LockTable::drop_inode(InodeId inode) {
  bool had_locks = false;
  for (auto owner = owners_.lower_bound({inode, 0, false});
       owner != owners_.end() && std::get<0>(owner->first) == inode; ++owner) {
    had_locks |= !std::exchange(owner->second.ranges, {}).is_empty();
    // The shard may have set a lock after the revocation, which release_locks() must still remove.
    ++owner->second.unanswered_count;
  }
  return had_locks;
}

std::vector<InodeId> LockTable::drop_shard(ShardId shard) {
  std::vector<InodeId> inodes;
  for (const auto& [key, locks] : owners_) {
    const InodeId inode = std::get<0>(key);
    if (get_owner_shard(inode) == shard && !locks.ranges.is_empty()) inodes.push_back(inode);
  }
  std::erase_if(owners_, [&](const auto& owner) { return get_owner_shard(std::get<0>(owner.first)) == shard; });
  return inodes;
}

}  // namespace dcfs::client
