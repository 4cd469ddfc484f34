#include "metadata/state/extents.h"

#include <limits>
#include <vector>

#include "codec/stripe_layout.h"
#include "metadata/state/compaction_queue.h"
#include "metadata/state/extent_maps.h"
#include "metadata/state/stripes.h"

namespace dcfs::metadata {
namespace {

// An extent lies within one stripe. This bounds how far after a range the key of an overlapping extent can lie.
constexpr uint64_t kMaxExtentLength = uint64_t{kMaxGroupWidth} * kMaxPieceSize;
// The padding of a longer extent and the cost of its record are too small to justify a rewrite.
constexpr uint64_t kMinEfficientExtentLength = kMiB;
// Bounds the inode's record. Each such range stands for the discarding of many extents.
constexpr int kMaxMappedRangeCount = 256;
// Bounds it too. One commit can add its extents to these.
constexpr int kMaxPendingExtentCount = 1024;

std::string make_extent_key(uint64_t map_id, const proto::Extent& extent) {
  return make_key(Table::kExtents, map_id, Range::from_proto(extent).end);
}

// Visits the stored extents that overlap `range`, whole.
void scan_extents(const KeyValueReader& state, uint64_t map_id, Range range,
                  const std::function<bool(proto::Extent)>& visitor) {
  range.end = std::min(range.end, kMaxFileSize);
  if (range.is_empty()) return;
  state.scan(make_key(Table::kExtents, map_id, range.begin + 1),
             make_key(Table::kExtents, map_id, range.end + kMaxExtentLength),
             [&](std::string_view, std::string_view value) {
               auto extent = parse_record<proto::Extent>(value);
               return extent.file_offset() < range.end && visitor(std::move(extent));
             });
}

void set_extent_bytes(Update& update, proto::InodeRecord& inode, uint64_t byte_count) {
  proto::ShardRecord& shard = update.get_shard_record();
  shard.set_file_bytes(shard.file_bytes() - inode.extent_bytes() + byte_count);
  inode.set_extent_bytes(byte_count);
}

// Drops the reference of `extent` to its bytes in `range`. Returns where the cost of the other extents may have risen.
Range release_extent_bytes(Update& update, proto::InodeRecord& inode, const proto::Extent& extent, Range range) {
  const Range erased = Range::from_proto(extent).intersect(range);
  set_extent_bytes(update, inode, inode.extent_bytes() - erased.get_length());
  return erased.enclose(release_stripe_bytes(update, extent.stripe().id(), erased.get_length()));
}

void queue_remaining_extents(Update& update, const proto::InodeRecord& inode, Range affected) {
  if (inode.extent_bytes() > 0 && !inode.is_purged()) queue_compaction(update, inode.attributes().inode_id(), affected);
}

// Erases `range` from at most `budget` extents, which it reduces. Returns the part of `range` that is left to do.
Range erase_extents(Update& update, proto::InodeRecord& inode, uint64_t map_id, Range range, size_t& budget) {
  std::vector<proto::Extent> extents;
  Range remainder;
  scan_extents(update.get_state(), map_id, range, [&](proto::Extent extent) {
    if (extents.size() == budget) {
      remainder = range.intersect({extent.file_offset(), kUnboundedEnd});
      return false;
    }
    extents.push_back(std::move(extent));
    return true;
  });
  budget -= extents.size();
  Range affected;
  for (const proto::Extent& extent : extents) {
    update.erase(make_extent_key(map_id, extent));
    for (const Range part : Range::from_proto(extent).subtract(range)) {
      const proto::Extent kept = clip_extent(extent, part);
      update.put(make_extent_key(map_id, kept), kept);
    }
    affected = affected.enclose(release_extent_bytes(update, inode, extent, range));
  }
  queue_remaining_extents(update, inode, affected);
  return remainder;
}

// Returns the index of the first pending extent that ends after `offset`.
int find_pending_extent(const proto::InodeRecord& inode, uint64_t offset) {
  const auto& extents = inode.pending_extents();
  const auto ends_earlier = [&](const auto& pending) { return Range::from_proto(pending.extent()).end <= offset; };
  return static_cast<int>(std::partition_point(extents.begin(), extents.end(), ends_earlier) - extents.begin());
}

// No pending extent may overlap `extent`.
void add_pending_extent(Update& update, proto::InodeRecord& inode, const proto::Extent& extent, uint64_t erased_end) {
  const bool was_queued = has_unerased_extents(inode);
  const int index = find_pending_extent(inode, extent.file_offset());
  auto& extents = *inode.mutable_pending_extents();
  proto::PendingExtent& pending = *extents.Add();
  *pending.mutable_extent() = extent;
  pending.set_erased_end(erased_end);
  std::rotate(extents.pointer_begin() + index, extents.pointer_end() - 1, extents.pointer_end());
  update_discard_queue(update, inode, was_queued);
}

proto::PendingExtent take_pending_extent(Update& update, proto::InodeRecord& inode, int index) {
  proto::PendingExtent pending = std::move(*inode.mutable_pending_extents(index));
  inode.mutable_pending_extents()->DeleteSubrange(index, 1);
  update_discard_queue(update, inode, /*was_queued=*/true);
  return pending;
}

// The caller must hide or erase the stored extents in `range`, which this uncovers.
void erase_pending_extents(Update& update, proto::InodeRecord& inode, Range range) {
  while (true) {
    const int index = find_pending_extent(inode, range.begin);
    if (index == inode.pending_extents_size()) return;
    if (!Range::from_proto(inode.pending_extents(index).extent()).overlaps(range)) return;
    const proto::PendingExtent pending = take_pending_extent(update, inode, index);
    for (const Range part : Range::from_proto(pending.extent()).subtract(range)) {
      add_pending_extent(update, inode, clip_extent(pending.extent(), part), pending.erased_end());
    }
    queue_remaining_extents(update, inode, release_extent_bytes(update, inode, pending.extent(), range));
  }
}

// Stores `extent` if `budget` suffices for the extents that it covers after `erased_end`. Otherwise it becomes pending.
void store_extent(Update& update, proto::InodeRecord& inode, const proto::Extent& extent, uint64_t erased_end,
                  size_t& budget) {
  const Range range = Range::from_proto(extent);
  remap_discarded_ranges(update, inode, range);
  for (const auto& [part, map_id] : list_live_ranges(inode, range)) {
    const Range remainder =
        erase_extents(update, inode, map_id, part.intersect({erased_end, inode.attributes().size()}), budget);
    const proto::Extent clipped = clip_extent(extent, part);
    if (remainder.is_empty()) {
      update.put(make_extent_key(map_id, clipped), clipped);
    } else {
      add_pending_extent(update, inode, clipped, remainder.begin);
    }
  }
}

void store_pending_extents(Update& update, proto::InodeRecord& inode, size_t& budget) {
  while (budget > 0 && !inode.pending_extents().empty()) {
    const proto::PendingExtent pending = take_pending_extent(update, inode, 0);
    store_extent(update, inode, pending.extent(), pending.erased_end(), budget);
  }
}

// Works on `new_range` and then on the inode's discarded ranges, within `budget`. Version 1 had the opposite order.
void erase_discarded_extents(Update& update, proto::InodeRecord& inode, Range new_range, size_t& budget) {
  erase_pending_extents(update, inode, new_range);
  std::vector<MappedRange> ranges = get_discarded_ranges(inode);
  if (update.get_format_version() == 1) {
    ranges.push_back({new_range, inode.attributes().inode_id()});
  } else {
    const std::vector<MappedRange> new_ranges = list_live_ranges(inode, new_range);
    ranges.insert(ranges.begin(), new_ranges.begin(), new_ranges.end());
  }
  for (auto& [range, map_id] : ranges) {
    range = inode.extent_bytes() == 0 ? Range() : erase_extents(update, inode, map_id, range, budget);
  }
  std::erase_if(ranges, [](const MappedRange& mapped) { return mapped.range.is_empty(); });
  set_discarded_ranges(update, inode, ranges);
  erase_empty_remapped_ranges(inode, new_range);
}

void put_or_erase_inode(Update& update, proto::InodeRecord& inode) {
  if (inode.is_purged() && inode.discarded_ranges().empty()) {
    update.erase_inode(inode);
  } else {
    update.put_inode(inode);
  }
}

// Returns false if `visitor` did.
bool visit_stored_extents(const KeyValueReader& state, const proto::InodeRecord& inode, Range range,
                          const std::function<bool(proto::Extent)>& visitor) {
  bool should_continue = true;
  if (range.is_empty()) return true;
  for (const auto& [part, map_id] : list_live_ranges(inode, range)) {
    scan_extents(state, map_id, part, [&](proto::Extent extent) {
      should_continue = visitor(clip_extent(std::move(extent), part));
      return should_continue;
    });
    if (!should_continue) return false;
  }
  return true;
}

}  // namespace

proto::Extent clip_extent(proto::Extent extent, Range range) {
  const Range kept = Range::from_proto(extent).intersect(range);
  extent.set_stripe_offset(extent.stripe_offset() + (kept.begin - extent.file_offset()));
  extent.set_file_offset(kept.begin);
  extent.set_length(kept.end - kept.begin);
  return extent;
}

void visit_extents(const KeyValueReader& state, const proto::InodeRecord& inode, Range range,
                   const std::function<bool(proto::Extent)>& visitor) {
  if (inode.extent_bytes() == 0) return;
  range = range.intersect({0, inode.attributes().size()});
  for (int index = find_pending_extent(inode, range.begin); index < inode.pending_extents_size(); ++index) {
    const proto::Extent& extent = inode.pending_extents(index).extent();
    if (!Range::from_proto(extent).overlaps(range)) break;
    if (!visit_stored_extents(state, inode, {range.begin, extent.file_offset()}, visitor)) return;
    if (!visitor(clip_extent(extent, range))) return;
    range.begin = Range::from_proto(extent).end;
  }
  visit_stored_extents(state, inode, range, visitor);
}

size_t get_overwrite_budget(const Update& update, size_t extent_count) {
  // Version 1 had no pending extents.
  if (update.get_format_version() == 1) return std::numeric_limits<size_t>::max();
  return kMaxDiscardedExtentCount + 2 * extent_count;
}

void write_extent(Update& update, proto::InodeRecord& inode, const proto::Extent& extent, size_t& budget) {
  proto::Attributes& attributes = *inode.mutable_attributes();
  const Range range = Range::from_proto(extent);
  erase_pending_extents(update, inode, range);
  store_extent(update, inode, extent, /*erased_end=*/0, budget);
  if (extent.length() < kMinEfficientExtentLength && inode.extent_bytes() > 0) {
    queue_compaction(update, attributes.inode_id(), range);
  }
  set_extent_bytes(update, inode, inode.extent_bytes() + extent.length());
  attributes.set_size(std::max(attributes.size(), range.end));
}

void discard_range(Update& update, proto::InodeRecord& inode, Range range) {
  size_t budget = kMaxDiscardedExtentCount;
  erase_discarded_extents(update, inode, range, budget);
}

void continue_discard(Update& update, InodeId inode_id) {
  auto inode = read_record<proto::InodeRecord>(update.get_state(), make_key(Table::kInodes, inode_id));
  if (!inode) return;
  size_t budget = kMaxDiscardedExtentCount;
  store_pending_extents(update, *inode, budget);
  erase_discarded_extents(update, *inode, Range(), budget);
  put_or_erase_inode(update, *inode);
}

Status limit_discard_backlog(Update& update, const proto::InodeRecord& inode) {
  // Version 1 had no remapping.
  const int max_range_count = update.get_format_version() == 1 ? 0 : kMaxMappedRangeCount;
  const bool has_too_many_ranges = !inode.discarded_ranges().empty() &&
                                   inode.discarded_ranges_size() + inode.remapped_ranges_size() >= max_range_count;
  if (!has_too_many_ranges && inode.pending_extents_size() < kMaxPendingExtentCount) return {};
  const InodeId inode_id = inode.attributes().inode_id();
  continue_discard(update, inode_id);
  return make_error(ErrorCode::kStaleVersion, "inode {} still had discarded extents", inode_id);
}

void purge_orphans(Update& update, const proto::ShardCommand::Ids& inode_ids) {
  proto::ShardRecord& shard = update.get_shard_record();
  size_t budget = kMaxDiscardedExtentCount;
  for (const InodeId inode_id : inode_ids.ids()) {
    if (budget == 0) return;  // The leader proposes the rest again.
    auto inode = read_inode(update.get_state(), inode_id);
    if (!inode.is_ok() || inode->attributes().link_count() != 0) continue;
    if (inode->attributes().extended_attribute_count() > 0) {
      update.erase_prefix(make_key(Table::kExtendedAttributes, inode_id));
    }
    update.erase(make_key(Table::kOrphans, inode_id));
    shard.set_orphan_count(shard.orphan_count() - 1);
    shard.set_inode_count(shard.inode_count() - 1);
    inode->set_is_purged(true);
    erase_discarded_extents(update, *inode, {0, inode->attributes().size()}, budget);
    put_or_erase_inode(update, *inode);
    if (update.get_format_version() > 1) {
      budget -= std::min<size_t>(budget, inode->attributes().extended_attribute_count());
    }
  }
}

}  // namespace dcfs::metadata
