#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <unordered_map>
#include <vector>

#include "common/units.h"

namespace dcfs {

// Allocates whole blocks by best fit. Freed memory merges with its neighbours and serves any size and
// any thread, so the resident size stays near the peak of the live allocations, and reuse costs no page faults.
// It uses transparent huge pages. Thread-safe.
class BufferPool {
 public:
  static constexpr size_t kHugePageSize = 2 * kMiB;

  // Unused huge pages beyond `max_cached_bytes` return to the kernel.
  explicit BufferPool(size_t max_cached_bytes) : max_cached_bytes_(max_cached_bytes) {}
  ~BufferPool();

  // `size` is a positive multiple of kBlockSize, and the result is aligned to it. Throws std::bad_alloc.
  uint8_t* allocate(size_t size);
  void release(uint8_t* allocation, size_t size);
  // Maps address space until the pool has `size` bytes of it, used or not. Throws std::bad_alloc.
  void reserve(size_t size);
  // Changes `max_cached_bytes` by `byte_count`.
  void adjust_cache_limit(int64_t byte_count);
  // Returns the size of the huge pages that were used, and now are not.
  size_t get_cached_bytes() const;
  std::mutex& get_mutex() const { return mutex_; }

 private:
  void trim_cache();
  void add_region(size_t min_size);
  void insert_free_range(uint8_t* begin, size_t size);
  void erase_free_range(uint8_t* begin, size_t size);
  // Calls `visitor(page, byte_count)` for each huge page that a range overlaps.
  static void visit_pages(uint8_t* begin, size_t size, const auto& visitor);

  mutable std::mutex mutex_;
  size_t max_cached_bytes_;
  std::vector<std::pair<void*, size_t>> regions_;
  std::map<uint8_t*, size_t> free_by_address_;
  std::set<std::pair<size_t, uint8_t*>> free_by_size_;
  std::unordered_map<uint8_t*, size_t> used_bytes_by_page_;
  std::set<uint8_t*> cached_pages_;
};

// BufferPool::reserve() for the pool behind Buffer.
void reserve_buffer_memory(size_t size);
// While the result exists, `size` more bytes of released buffers stay resident, so that their reuse costs no page
// faults.
[[nodiscard]] std::shared_ptr<void> retain_buffer_memory(size_t size);
// Makes `size` bytes of free memory resident, as far as they are retained. Blocks for the page faults.
void populate_buffer_memory(size_t size);

}  // namespace dcfs
