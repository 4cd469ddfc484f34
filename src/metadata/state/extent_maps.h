#pragma once

#include <vector>

#include "metadata/range.h"
#include "metadata/state/update.h"

// An extent map is the set of extents under one key prefix. A file starts with the map of its inode id. A write to a
// range whose discarded extents are still being erased moves that range to a new map, and so need not wait for them.
namespace dcfs::metadata {

struct MappedRange {
  Range range;
  uint64_t map_id = 0;
};

std::vector<MappedRange> get_discarded_ranges(const proto::InodeRecord& inode);
void set_discarded_ranges(Update& update, proto::InodeRecord& inode, const std::vector<MappedRange>& ranges);
bool has_unerased_extents(const proto::InodeRecord& inode);
// Adds the inode to Table::kDiscards, or removes it, if has_unerased_extents() no longer equals `was_queued`.
void update_discard_queue(Update& update, const proto::InodeRecord& inode, bool was_queued);

// Returns the parts of `range` that are not discarded, with their current maps, in ascending order.
std::vector<MappedRange> list_live_ranges(const proto::InodeRecord& inode, Range range);
// Makes all of `range` live, without changing the file's contents.
void remap_discarded_ranges(Update& update, proto::InodeRecord& inode, Range range);
// Returns to the inode's own map the remapped ranges that have no live extent, now that `hole` is discarded.
void erase_empty_remapped_ranges(proto::InodeRecord& inode, Range hole);

}  // namespace dcfs::metadata
