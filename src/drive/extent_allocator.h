#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "common/status.h"
#include "drive/extent.h"

namespace dcfs::drive {

// The free space of a drive's data area. It exists only in memory, as the complement of the index.
class ExtentAllocator {
 public:
  // Defers the release of an allocation while I/O on it is in flight. Must not outlive the allocator.
  struct Pin {
    ~Pin();

    ExtentAllocator& allocator;
    uint64_t first_block = 0;
    ExtentList deferred_extents;  // Freed on destruction.
  };

  // Frees all of `area` except `used_extents`. Returns kCorruption if those overlap or leave `area`, and can then be
  // called again.
  Status initialize(Extent area, std::vector<PackedExtent> used_extents);
  // `observer` receives each extent that becomes free afterwards.
  void set_free_observer(std::function<void(Extent)> observer) { free_observer_ = std::move(observer); }

  // Returns one extent if possible. Returns kNoSpace only if fewer than `block_count` blocks are free.
  // With `avoids_end`, it uses up all other free extents before the one at the end of the area, which a sparse file has
  // not allocated.
  Result<ExtentList> allocate(uint64_t block_count, bool avoids_end = false);
  // Frees a whole allocation, once it is no longer pinned.
  void release(ExtentList extents);
  std::shared_ptr<Pin> pin_allocation(const ExtentList& extents);

  // Returns at most `max_count` free extents that end after `first_block`, in ascending order.
  ExtentList list_free_extents(uint64_t first_block = 0, size_t max_count = SIZE_MAX) const;
  uint64_t get_free_block_count() const { return free_block_count_; }

 private:
  void free_extent(Extent extent);
  void insert_extent(Extent extent);
  void erase_extent(Extent extent);

  std::map<uint64_t, uint64_t> free_by_position_;         // First block to block count.
  std::set<std::pair<uint64_t, uint64_t>> free_by_size_;  // (Block count, first block).
  uint64_t free_block_count_ = 0;
  uint64_t end_block_ = 0;                       // Of the area.
  std::map<uint64_t, std::weak_ptr<Pin>> pins_;  // By the first block of the allocation.
  std::function<void(Extent)> free_observer_;
};

}  // namespace dcfs::drive
