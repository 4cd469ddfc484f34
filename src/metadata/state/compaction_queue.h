#pragma once

#include "metadata/range.h"
#include "metadata/state/update.h"

// The files whose extents have changed in a way that may waste space. Commits fill the queue, and the leader's
// compactor inspects each file in a pass.
namespace dcfs::metadata {

void queue_compaction(Update& update, InodeId inode_id, Range range);
// Moves the file's changed range into its pass, so that the end of the pass forgets no later change.
void begin_compaction_pass(Update& update, InodeId inode_id);
void end_compaction_pass(Update& update, const proto::ShardCommand::EndCompactionPass& command);

}  // namespace dcfs::metadata
