#include "common/buffer_pool.h"

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "common/units.h"

namespace dcfs {
namespace {

constexpr size_t kClassesPerPowerOfTwo = 8;

}  // namespace

BufferPool::~BufferPool() {
  while (cached_bytes_ > 0) std::free(evict_allocation());
}

size_t BufferPool::get_size_class(size_t size) {
  return align_up(size, std::max<size_t>(kBlockSize, std::bit_floor(size) / kClassesPerPowerOfTwo));
}

uint8_t* BufferPool::allocate(size_t size_class) {
  {
    const std::lock_guard lock(mutex_);
    if (std::vector<uint8_t*>& free_list = free_lists_[size_class]; !free_list.empty()) {
      uint8_t* allocation = free_list.back();
      free_list.pop_back();
      cached_bytes_ -= size_class;
      return allocation;
    }
  }
  void* allocation = std::aligned_alloc(kBlockSize, size_class);
  DCFS_CHECK(allocation != nullptr);
  return static_cast<uint8_t*>(allocation);
}

void BufferPool::release(uint8_t* allocation, size_t size_class) {
  std::vector<uint8_t*> evicted;
  {
    const std::lock_guard lock(mutex_);
    free_lists_[size_class].push_back(allocation);
    cached_bytes_ += size_class;
    while (cached_bytes_ > max_cached_bytes_) evicted.push_back(evict_allocation());
  }
  for (uint8_t* victim : evicted) std::free(victim);
}

size_t BufferPool::get_cached_bytes() const {
  const std::lock_guard lock(mutex_);
  return cached_bytes_;
}

// Evicts from the class that caches the most bytes, so that an earlier workload cannot occupy the whole pool.
uint8_t* BufferPool::evict_allocation() {
  auto& [size_class, free_list] =
      *std::ranges::max_element(free_lists_, {}, [](const auto& entry) { return entry.first * entry.second.size(); });
  uint8_t* allocation = free_list.back();
  free_list.pop_back();
  cached_bytes_ -= size_class;
  return allocation;
}

}  // namespace dcfs
