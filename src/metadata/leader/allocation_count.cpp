#include "metadata/leader/allocation_count.h"

#include "metadata/state/extents.h"

namespace dcfs::metadata {
namespace {

constexpr size_t kExtentsPerSlice = 1024;

const AllocationCount* find_count(const Leadership& leadership, const proto::Attributes& attributes) {
  const auto entry = leadership.allocation_counts.find(attributes.inode_id());
  const bool is_current = entry != leadership.allocation_counts.end() && entry->second.version == attributes.version();
  return is_current ? &entry->second : nullptr;
}

}  // namespace

// Neither an erasure nor a compaction changes the version, or which bytes are live.
Task<> count_allocated_bytes(Leadership& leadership, InodeId inode_id) {
  const auto initial = read_inode(leadership.get_state(), inode_id);
  if (!initial.is_ok()) co_return;
  // Concurrent callers share one count.
  const KeyedMutex::Guard guard = co_await leadership.key_mutex.lock(make_key(Table::kDiscards, inode_id));
  AllocationCount count{.version = initial->attributes().version()};
  for (Range rest = kWholeFile; leadership.discarding_inode_ids.contains(inode_id); co_await yield_now()) {
    const auto inode = read_inode(leadership.get_state(), inode_id);
    if (!inode.is_ok() || inode->attributes().version() != count.version ||
        find_count(leadership, inode->attributes())) {
      co_return;
    }
    size_t extent_count = 0;
    visit_extents(leadership.get_state(), *inode, rest, [&](const proto::Extent& extent) {
      count.byte_count += extent.length();
      rest.begin = Range::from_proto(extent).end;
      return ++extent_count < kExtentsPerSlice;
    });
    if (extent_count < kExtentsPerSlice) {
      leadership.allocation_counts[inode_id] = count;
      co_return;
    }
  }
}

void correct_allocated_bytes(const Leadership& leadership, proto::Attributes& attributes) {
  if (const AllocationCount* count = find_count(leadership, attributes))
    attributes.set_allocated_bytes(count->byte_count);
}

}  // namespace dcfs::metadata
