#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Claims the inodes of the transactions that an earlier leader prepared. Must precede every request.
void recover_prepared_transactions(Leadership& leadership);
// Waits while the inode's creation is only prepared. For the requests whose claims do not wait for transactions.
Task<> wait_for_creation(Leadership& leadership, InodeId inode_id);

}  // namespace dcfs::metadata
