#pragma once

#include "metadata/leader/leadership.h"

// Waiting for other sessions to give up their leases. The caller holds a claim that keeps new ones from being granted.
namespace dcfs::metadata {

// Includes the read leases of earlier terms. Those of an expired session are revoked.
Task<> recall_read_leases(Leadership& leadership, InodeId inode_id, SessionId requester_id);
// An expired holder is fenced.
Task<> recall_write_leases(Leadership& leadership, InodeId inode_id, Range range, SessionId requester_id);
// Waits until the writes that sessions have buffered so far are committed. They keep their leases, and the caller needs
// no claim. An expired holder is fenced.
Task<> wait_for_buffered_writes(Leadership& leadership, InodeId inode_id);

// Starts to close the session if it has expired. Returns when to call again, if what it holds is still needed then.
TimePoint fence_if_expired(Leadership& leadership, SessionId session_id);

}  // namespace dcfs::metadata
