#pragma once

#include "metadata/leader/leadership.h"

// The stored lists of the sessions that may have an unlinked file open. Without such a list, a new leader keeps the
// file for every session that does not return.
//
// Invariant: a stored list contains every session that has received the inode in a response and may still use it.
namespace dcfs::features {

// A shard logs the holders of its large unlinked files.
inline constexpr Feature kOrphanHolders{4};

}  // namespace dcfs::features

namespace dcfs::metadata {

// Logs a list as soon as a large file is unlinked. Runs for the whole term.
Task<> log_orphan_holders(Leadership& leadership);

// Records that the session may open `inode_id`. Returns true if the list of that inode omits the session. The response
// must then wait for erase_incomplete_holder_lists().
bool record_inode_access(Leadership& leadership, SessionId session_id, InodeId inode_id);
// Returns once no list that record_inode_access() has found to omit the session is stored.
Task<Status> erase_incomplete_holder_lists(Leadership& leadership, SessionId session_id);
// Returns a dormant session whose stored or proposed OpenOrphans deny that `session_id` has one of `open_inode_ids`
// open, or 0.
SessionId find_incomplete_orphan_list(const Leadership& leadership, SessionId session_id,
                                      const google::protobuf::RepeatedField<uint64_t>& open_inode_ids);

}  // namespace dcfs::metadata
