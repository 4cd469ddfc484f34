#pragma once

#include <set>

#include "metadata/state/update.h"

// Advisory locks.
namespace dcfs::metadata {

std::optional<proto::HeldLock> find_conflicting_lock(const KeyValueReader& state, InodeId inode_id,
                                                     SessionId session_id, const proto::FileLock& lock);
std::set<SessionId> list_lock_holders(const KeyValueReader& state, InodeId inode_id);
Status set_lock(Update& update, const proto::SetLock::Request& request);
// Returns the number of locks.
size_t release_inode_locks(Update& update, SessionId session_id, InodeId inode_id);

}  // namespace dcfs::metadata
