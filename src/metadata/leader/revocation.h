#pragma once

#include "metadata/leader/leadership.h"

// Taking write leases and locks from a client without its answer, one file at a time.
namespace dcfs::metadata {

// Starts the revocation if the session is silent. Returns when to call again, if what it holds is still needed then.
TimePoint revoke_if_silent(Leadership& leadership, SessionId session_id, RevocationKey key);
// If the session has a lock on the file, revokes the locks of all sessions on it, because each may vouch for the lost
// stores. Their sessions are not renewed until they have expired, and requests for locks on the file wait.
Task<> revoke_locks_after_store_loss(Leadership& leadership, SessionId session_id, InodeId inode_id);
// Does that for each file to which the session may have stores.
Task<> revoke_locks_before_closure(Leadership& leadership, SessionId session_id);
// The same in the background, for an expired session. Returns false until it has ended.
bool try_prepare_closure(Leadership& leadership, SessionId session_id);
// Revokes the leases whose recalls are overdue. Such a session is not renewed, and this acts once it has expired.
void revoke_overdue_leases(Leadership& leadership);
// Closes the sessions that have been silent for minutes. One with write leases may have buffered writes, and lasts
// longer.
void close_absent_sessions(Leadership& leadership);
// Records the revocations as events of the cluster. Never returns.
Task<> report_revocations(Leadership& leadership);
// Tells the manager which of the sessions that are about to become dormant may have had buffered writes.
void report_lost_writers(Leadership& leadership, const std::vector<std::shared_ptr<Session>>& silent_sessions);
// Returns as much of the path as the inodes record, after "..." if that is incomplete. It may be empty.
Task<std::string> find_recorded_path(Leadership& leadership, InodeId file_id);

}  // namespace dcfs::metadata
