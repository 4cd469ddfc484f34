#pragma once

#include "metadata/leader/leadership.h"

// Waiting for other sessions to give up their leases. The caller holds a claim that keeps new ones from being granted.
namespace dcfs::metadata {

// Includes the read leases of earlier terms. Those of an expired session are revoked.
Task<> recall_read_leases(Leadership& leadership, InodeId inode_id, SessionId requester_id);
// A silent holder loses its leases on the file.
Task<> recall_write_leases(Leadership& leadership, InodeId inode_id, Range range, SessionId requester_id);
// Waits until the writes that sessions have buffered so far are committed. They keep their leases, and the caller needs
// no claim. A silent holder loses its leases on the file.
Task<> wait_for_buffered_writes(Leadership& leadership, InodeId inode_id);
// Returns kExecutableBusy if another session runs the file as a program. Call it after recall_read_leases().
Task<Status> check_not_executed(Leadership& leadership, InodeId inode_id, SessionId requester_id);

}  // namespace dcfs::metadata
