#pragma once

#include "common/ids.h"
#include "common/status.h"

// An inode number is what users see of an inode id: in st_ino, directory entries, reports and messages. Programs narrow
// it to 32 bits or to a double, so it is small, and has the shard in its low bits (journal/inode-numbers.md). It
// depends only on the id. Protocols, stored records and FUSE node ids use ids.
namespace dcfs {

// The root has the number 1. Distinct ids have distinct numbers, for every shard count that the settings allow.
uint64_t to_inode_number(InodeId id);
// The inverse of to_inode_number(). Returns 0 if no id has `number`, which another file system can report.
InodeId to_inode_id(uint64_t number);

// Returns a shard's `error` with the number of each id that its message names as "inode ID" or "directory ID". The
// recipient converts them, because the messages of failed mutations are part of the shard's replicated state.
Status convert_inode_ids(const Status& error);

}  // namespace dcfs
