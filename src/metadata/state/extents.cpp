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
  Range affected;  // Where the cost of the remaining extents may have risen.
  for (const proto::Extent& extent : extents) {
    update.erase(make_extent_key(map_id, extent));
    for (const Range part : Range::from_proto(extent).subtract(range)) {
      const proto::Extent kept = clip_extent(extent, part);
      update.put(make_extent_key(map_id, kept), kept);
    }
    const Range erased = Range::from_proto(extent).intersect(range);
    affected =
        affected.enclose(erased).enclose(release_stripe_bytes(update, extent.stripe().id(), erased.end - erased.begin));
    set_extent_bytes(update, inode, inode.extent_bytes() - (erased.end - erased.begin));
  }
  if (inode.extent_bytes() > 0 && !inode.is_purged()) queue_compaction(update, inode.attributes().inode_id(), affected);
  return remainder;
}

// Works on `new_range` and then on the inode's discarded ranges, within `budget`.
void erase_discarded_extents(Update& update, proto::InodeRecord& inode, Range new_range, size_t& budget) {
  std::vector<MappedRange> ranges = list_live_ranges(inode, new_range);
  std::ranges::copy(get_discarded_ranges(inode), std::back_inserter(ranges));
  for (auto& [range, map_id] : ranges) {
    range = inode.extent_bytes() == 0 ? Range() : erase_extents(update, inode, map_id, range, budget);
  }
  std::erase_if(ranges, [](const MappedRange& mapped) { return mapped.range.is_empty(); });
  set_discarded_ranges(update, inode, ranges);
  erase_empty_remapped_ranges(inode, new_range);
}

void put_or_erase_inode(Update& update, proto::InodeRecord& inode) {
  if (inode.is_purged() && inode.discarded_ranges().empty()) {
    update.erase(make_key(Table::kInodes, inode.attributes().inode_id()));
  } else {
    update.put_inode(inode);
  }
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
  bool should_continue = true;
  for (const auto& [part, map_id] : list_live_ranges(inode, range.intersect({0, inode.attributes().size()}))) {
    scan_extents(state, map_id, part, [&](proto::Extent extent) {
      should_continue = visitor(clip_extent(std::move(extent), part));
      return should_continue;
    });
    if (!should_continue) return;
  }
}

void write_extent(Update& update, proto::InodeRecord& inode, const proto::Extent& extent) {
  proto::Attributes& attributes = *inode.mutable_attributes();
  const Range range = Range::from_proto(extent);
  size_t budget = std::numeric_limits<size_t>::max();  // The extent's length bounds the work.
  remap_discarded_ranges(update, inode, range);
  for (const auto& [part, map_id] : list_live_ranges(inode, range)) {
    erase_extents(update, inode, map_id, part.intersect({0, attributes.size()}), budget);
    const proto::Extent clipped = clip_extent(extent, part);
    update.put(make_extent_key(map_id, clipped), clipped);
  }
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
  discard_range(update, *inode, Range());
  put_or_erase_inode(update, *inode);
}

Status limit_discard_backlog(Update& update, const proto::InodeRecord& inode) {
  // Version 1 had no remapping.
  const int max_range_count = update.get_format_version() == 1 ? 0 : kMaxMappedRangeCount;
  if (inode.discarded_ranges().empty() ||
      inode.discarded_ranges_size() + inode.remapped_ranges_size() < max_range_count) {
    return {};
  }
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
  }
}

}  // namespace dcfs::metadata
