#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "client/range_set.h"
#include "client/shard_session.h"

namespace dcfs::client {

// Sets advisory locks, and remembers which ones this client may hold.
class LockTable {
 public:
  explicit LockTable(SessionTable& sessions) : sessions_(sessions) {}

  // Returns the conflicting lock, or nothing on success.
  Task<Result<std::optional<proto::FileLock>>> set_lock(proto::SetLock::Request request);
  Task<Status> release_locks(InodeId inode, uint64_t owner, bool is_flock);
  // Forgets the revoked locks on an inode, and returns whether there were any.
  bool drop_inode(InodeId inode);
  // Forgets the locks of a fenced session, and returns the inodes that had any.
  std::vector<InodeId> drop_shard(ShardId shard);

 private:
  using OwnerKey = std::tuple<InodeId, uint64_t, bool>;  // The inode, the owner and is_flock.

  struct OwnerLocks {
    ShardSession::Pin session_pin;
    RangeSet ranges;
    size_t unanswered_count = 0;  // Requests in flight, cancelled or timed out, any of which may have set a lock.
  };

  SessionTable& sessions_;
  std::map<OwnerKey, OwnerLocks> owners_;
};

}  // namespace dcfs::client
