#pragma once

#include "metadata/range.h"
#include "metadata/state/update.h"

// The write leases of the command's session. Only the leader checks for conflicts between sessions.
namespace dcfs::metadata {

Status grant_write_lease(Update& update, InodeId inode_id, const proto::WriteLease& lease);
// Releases what lies in `range` of the leases that are ordered at or before `order`.
void release_write_leases(Update& update, InodeId inode_id, Range range, Order order);

proto::WriteLeaseList read_write_leases(const KeyValueReader& state, SessionId session_id, InodeId inode_id);
bool is_range_leased(const proto::WriteLeaseList& list, Range range);

}  // namespace dcfs::metadata
