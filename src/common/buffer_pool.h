#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

namespace dcfs {

// A bounded cache of kBlockSize-aligned allocations. Without it, the allocator returns large buffers to the kernel
// and every reuse pays for page faults. Thread-safe.
class BufferPool {
 public:
  explicit BufferPool(size_t max_cached_bytes) : max_cached_bytes_(max_cached_bytes) {}
  ~BufferPool();

  // Rounds `size` up to a multiple of kBlockSize. There are at most eight classes per power of two.
  static size_t get_size_class(size_t size);

  uint8_t* allocate(size_t size_class);
  void release(uint8_t* allocation, size_t size_class);
  size_t get_cached_bytes() const;
  std::mutex& get_mutex() const { return mutex_; }

 private:
  uint8_t* evict_allocation();

  const size_t max_cached_bytes_;
  mutable std::mutex mutex_;
  std::map<size_t, std::vector<uint8_t*>> free_lists_;  // By size class. Last in, first out, for cache locality.
  size_t cached_bytes_ = 0;
};

}  // namespace dcfs
