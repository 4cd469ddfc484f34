#include "metadata/state/extent_maps.h"

namespace dcfs::metadata {
namespace {

using RangeRecords = google::protobuf::RepeatedPtrField<proto::ExtentMapRange>;

std::vector<MappedRange> parse_ranges(const proto::InodeRecord& inode, const RangeRecords& records) {
  std::vector<MappedRange> ranges;
  for (const proto::ExtentMapRange& record : records) {
    ranges.push_back(
        {{record.begin(), record.end()}, record.map_id() != 0 ? record.map_id() : inode.attributes().inode_id()});
  }
  return ranges;
}

RangeRecords serialize_ranges(const proto::InodeRecord& inode, const std::vector<MappedRange>& ranges) {
  RangeRecords records;
  for (const auto& [range, map_id] : ranges) {
    proto::ExtentMapRange& record = *records.Add();
    record.set_begin(range.begin);
    record.set_end(range.end);
    if (map_id != inode.attributes().inode_id()) record.set_map_id(map_id);
  }
  return records;
}

// Divides `range` by current map.
std::vector<MappedRange> split_by_map(const proto::InodeRecord& inode, Range range) {
  std::vector<MappedRange> parts;
  const auto add_part = [&](uint64_t end, uint64_t map_id) {
    if (const Range part = range.intersect({0, end}); !part.is_empty()) parts.push_back({part, map_id});
    range.begin = std::max(range.begin, end);
  };
  for (const proto::ExtentMapRange& remapped : inode.remapped_ranges()) {
    add_part(remapped.begin(), inode.attributes().inode_id());
    add_part(remapped.end(), remapped.map_id());
  }
  add_part(kUnboundedEnd, inode.attributes().inode_id());
  return parts;
}

// `hole` has no live extent.
void assign_new_map(Update& update, proto::InodeRecord& inode, Range hole) {
  proto::ShardRecord& shard = update.get_shard_record();
  shard.set_last_inode_counter(shard.last_inode_counter() + 1);
  std::vector<MappedRange> ranges{{hole, make_sharded_id(update.get_shard_id(), shard.last_inode_counter())}};
  for (const auto& [range, map_id] : parse_ranges(inode, inode.remapped_ranges())) {
    for (const Range part : range.subtract(hole)) ranges.push_back({part, map_id});
  }
  std::ranges::sort(ranges, {}, [](const MappedRange& mapped) { return mapped.range.begin; });
  *inode.mutable_remapped_ranges() = serialize_ranges(inode, ranges);
}

}  // namespace

std::vector<MappedRange> get_discarded_ranges(const proto::InodeRecord& inode) {
  return parse_ranges(inode, inode.discarded_ranges());
}

void set_discarded_ranges(Update& update, proto::InodeRecord& inode, const std::vector<MappedRange>& ranges) {
  const bool was_queued = has_unerased_extents(inode);
  *inode.mutable_discarded_ranges() = serialize_ranges(inode, ranges);
  update_discard_queue(update, inode, was_queued);
}

bool has_unerased_extents(const proto::InodeRecord& inode) {
  return !inode.discarded_ranges().empty() || !inode.pending_extents().empty();
}

void update_discard_queue(Update& update, const proto::InodeRecord& inode, bool was_queued) {
  if (was_queued == has_unerased_extents(inode)) return;

  proto::ShardRecord& shard = update.get_shard_record();
  const std::string key = make_key(Table::kDiscards, inode.attributes().inode_id());
  if (was_queued) {
    update.erase(key);
    shard.set_discard_count(shard.discard_count() - 1);
  } else {
    update.put(key, "");
    shard.set_discard_count(shard.discard_count() + 1);
  }
}

std::vector<MappedRange> list_live_ranges(const proto::InodeRecord& inode, Range range) {
  std::vector<MappedRange> parts = split_by_map(inode, range);
  for (const MappedRange& discarded : get_discarded_ranges(inode)) {
    for (const auto& [part, map_id] : std::exchange(parts, {})) {
      for (const Range kept : part.subtract(map_id == discarded.map_id ? discarded.range : Range())) {
        parts.push_back({kept, map_id});
      }
    }
  }
  return parts;
}

void remap_discarded_ranges(Update& update, proto::InodeRecord& inode, Range range) {
  const Range after_end{inode.attributes().size(), kUnboundedEnd};
  for (const MappedRange& discarded : get_discarded_ranges(inode)) {
    for (const auto& [hole, map_id] : split_by_map(inode, discarded.range)) {
      if (map_id != discarded.map_id || !hole.overlaps(range)) continue;
      // One map for everything after the end of the file replaces those of earlier truncations.
      assign_new_map(update, inode, hole.overlaps(after_end) ? hole.enclose(after_end) : hole);
    }
  }
}

void erase_empty_remapped_ranges(proto::InodeRecord& inode, Range hole) {
  std::vector<MappedRange> ranges = parse_ranges(inode, inode.remapped_ranges());
  std::erase_if(ranges, [&](const MappedRange& mapped) {
    const Range used = mapped.range.intersect({0, inode.attributes().size()});
    return used.is_empty() || hole.contains(used);
  });
  *inode.mutable_remapped_ranges() = serialize_ranges(inode, ranges);
}

}  // namespace dcfs::metadata
