#pragma once

#include <functional>

#include "metadata/range.h"
#include "metadata/state/update.h"

// The extent map of a file. The functions that take an InodeRecord change it, and the caller stores it.
namespace dcfs::metadata {

proto::Extent clip_extent(proto::Extent extent, Range range);
// Visits what lies in `range` of the file's extents, in ascending order, until `visitor` returns false.
void visit_extents(const KeyValueReader& state, const proto::InodeRecord& inode, Range range,
                   const std::function<bool(proto::Extent)>& visitor);

// Returns how many extents a command may erase while it writes `extent_count` new ones.
size_t get_overwrite_budget(const Update& update, size_t extent_count);
// Replaces whatever `extent` overlaps. Its bytes must already be counted in its stripe's record. It reduces `budget`,
// and the overlapped extents beyond that are hidden and left to continue_discard().
void write_extent(Update& update, proto::InodeRecord& inode, const proto::Extent& extent, size_t& budget);
// Makes `range` a hole. Extents beyond the budget of one command are left to continue_discard().
void discard_range(Update& update, proto::InodeRecord& inode, Range range);
void continue_discard(Update& update, InodeId inode_id);
// A precondition of write_extent() and discard_range(). If too many discards are unfinished, it continues them and
// returns kStaleVersion, so that the leader proposes the command again.
Status limit_discard_backlog(Update& update, const proto::InodeRecord& inode);

// Deletes unlinked inodes.
void purge_orphans(Update& update, const proto::ShardCommand::Ids& inode_ids);

}  // namespace dcfs::metadata
