#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Claims the inodes of the transactions that an earlier leader prepared. Must precede every request.
void recover_prepared_transactions(Leadership& leadership);
// Waits until no change of an entry is prepared.
Task<Claim> claim_for_listing(Leadership& leadership, InodeId directory_id);
// The same, but it does not wait for changes of entries whose coordinator is silent.
Task<Claim> claim_for_attributes(Leadership& leadership, InodeId inode_id);
// Waits while the inode's creation is only prepared. For the requests whose claims do not wait for transactions.
Task<> wait_for_creation(Leadership& leadership, InodeId inode_id);

}  // namespace dcfs::metadata
