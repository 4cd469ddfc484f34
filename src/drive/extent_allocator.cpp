#include "drive/extent_allocator.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "common/units.h"

namespace dcfs::drive {

ExtentAllocator::Pin::~Pin() {
  allocator.pins_.erase(first_block);
  allocator.release(std::move(deferred_extents));
}

Status ExtentAllocator::initialize(Extent area, std::vector<PackedExtent> used_extents) {
  free_by_position_.clear();
  free_by_size_.clear();
  free_block_count_ = 0;
  end_block_ = area.get_end_block();
  boost::sort::pdqsort_branchless(used_extents.begin(), used_extents.end());
  uint64_t next_block = area.first_block;
  for (const PackedExtent packed_extent : used_extents) {
    const Extent extent = packed_extent.unpack();
    if (extent.first_block < next_block || extent.get_end_block() > area.get_end_block()) {
      return make_error(ErrorCode::kCorruption, "the extent at block {} overlaps another one or leaves the data area",
                        extent.first_block);
    }
    insert_extent({next_block, extent.first_block - next_block});
    next_block = extent.get_end_block();
  }
  insert_extent({next_block, area.get_end_block() - next_block});
  return {};
}

Result<ExtentList> ExtentAllocator::allocate(uint64_t block_count, bool avoids_end) {
  if (block_count > free_block_count_) {
    return make_error(ErrorCode::kNoSpace, "the piece needs {} bytes, but the drive has {} bytes free",
                      block_count * kBlockSize, free_block_count_ * kBlockSize);
  }
  ExtentList extents;
  while (block_count > 0) {
    // Best fit reuses freed space before the untouched end of the drive, so a drive file stays sparse.
    auto candidate = free_by_size_.lower_bound({block_count, 0});
    if (candidate == free_by_size_.end()) --candidate;
    if (avoids_end && candidate->second + candidate->first == end_block_ && free_by_size_.size() > 1)
      candidate = std::next(candidate) == free_by_size_.end() ? std::prev(candidate) : std::next(candidate);
    const Extent source{candidate->second, candidate->first};
    const uint64_t taken_count = std::min(block_count, source.block_count);
    erase_extent(source);
    insert_extent({source.first_block + taken_count, source.block_count - taken_count});
    extents.push_back({source.first_block, taken_count});
    block_count -= taken_count;
  }
  return extents;
}

void ExtentAllocator::release(ExtentList extents) {
  if (extents.empty()) return;
  if (const auto pin = pins_.find(extents.front().first_block); pin != pins_.end()) {
    pin->second.lock()->deferred_extents = std::move(extents);
    return;
  }
  for (const Extent& extent : extents) free_extent(extent);
}

std::shared_ptr<ExtentAllocator::Pin> ExtentAllocator::pin_allocation(const ExtentList& extents) {
  const uint64_t first_block = extents.front().first_block;
  std::weak_ptr<Pin>& entry = pins_[first_block];
  std::shared_ptr<Pin> pin = entry.lock();
  if (!pin) entry = pin = std::make_shared<Pin>(*this, first_block);
  return pin;
}

ExtentList ExtentAllocator::list_free_extents(uint64_t first_block, size_t max_count) const {
  auto entry = free_by_position_.upper_bound(first_block);
  if (entry != free_by_position_.begin()) --entry;
  ExtentList extents;
  for (; entry != free_by_position_.end() && extents.size() < max_count; ++entry) {
    if (entry->first + entry->second > first_block) extents.push_back({entry->first, entry->second});
  }
  return extents;
}

void ExtentAllocator::free_extent(Extent extent) {
  if (free_observer_) free_observer_(extent);
  if (const auto next = free_by_position_.find(extent.get_end_block()); next != free_by_position_.end()) {
    extent.block_count += next->second;
    erase_extent({next->first, next->second});
  }
  if (const auto next = free_by_position_.lower_bound(extent.get_end_block()); next != free_by_position_.begin()) {
    const Extent previous{std::prev(next)->first, std::prev(next)->second};
    DCFS_CHECK(previous.get_end_block() <= extent.first_block);
    if (previous.get_end_block() == extent.first_block) {
      extent = {previous.first_block, previous.block_count + extent.block_count};
      erase_extent(previous);
    }
  }
  insert_extent(extent);
}

void ExtentAllocator::insert_extent(Extent extent) {
  if (extent.block_count == 0) return;
  free_by_position_.emplace(extent.first_block, extent.block_count);
  free_by_size_.emplace(extent.block_count, extent.first_block);
  free_block_count_ += extent.block_count;
}

void ExtentAllocator::erase_extent(Extent extent) {
  free_by_position_.erase(extent.first_block);
  free_by_size_.erase({extent.block_count, extent.first_block});
  free_block_count_ -= extent.block_count;
}

}  // namespace dcfs::drive
