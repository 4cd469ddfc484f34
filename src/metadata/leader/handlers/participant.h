#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Claims the inodes of the transactions that an earlier leader prepared. Must precede every request.
void recover_prepared_transactions(Leadership& leadership);
// Applies the prepared transactions that have committed, for a query that has no inode to claim.
Task<Status> finish_decided_transactions(Leadership& leadership);
// Returns a read claim. Behind a transaction that is in doubt, it returns kUnavailable once the caller's attempt has
// timed out. Otherwise abandoned requests would accumulate, and use up the admission of their connection.
Task<Result<Claim>> claim_for_query(Leadership& leadership, InodeId inode_id, DirectoryAccess access = {});
// Like claim_for_query(), but it waits for all changes of entries, except those whose coordinator is silent.
Task<Result<Claim>> claim_for_attributes(Leadership& leadership, InodeId inode_id);
// Waits while the inode's creation is only prepared. For the requests whose claims do not wait for transactions.
Task<Status> wait_for_creation(Leadership& leadership, InodeId inode_id);

}  // namespace dcfs::metadata
