#include "common/buffer_pool.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <new>

namespace dcfs {
namespace {

// Only address space: a page becomes resident when it is first written.
constexpr size_t kMinRegionSize = kGiB;
constexpr size_t kMinLimitedRegionSize = 16 * kMiB;

size_t get_min_region_size() {
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? kMinRegionSize : kMinLimitedRegionSize;
}

// With base pages of 16 or 64 KiB, a huge page has 32 or 512 MiB, all of which one written byte would make resident.
int choose_huge_page_advice() { return getpagesize() == 4 * kKiB ? MADV_HUGEPAGE : MADV_NOHUGEPAGE; }

size_t get_offset_in_page(const void* address) {
  return reinterpret_cast<uintptr_t>(address) % BufferPool::kHugePageSize;
}

}  // namespace

BufferPool::~BufferPool() {
  for (const auto& [address, size] : regions_) munmap(address, size);
}

void BufferPool::visit_pages(uint8_t* begin, size_t size, const auto& visitor) {
  while (size > 0) {
    const size_t offset = get_offset_in_page(begin);
    const size_t length = std::min(size, kHugePageSize - offset);
    visitor(begin - offset, length);
    begin += length;
    size -= length;
  }
}

uint8_t* BufferPool::allocate(size_t size) {
  std::unique_lock lock(mutex_);
  while (free_by_size_.empty() || free_by_size_.rbegin()->first < size) {
    try {
      add_region(size);
    } catch (const std::bad_alloc&) {
      // Like operator new. The handler may wait for other threads to release their buffers.
      const std::new_handler handler = std::get_new_handler();
      if (handler == nullptr) throw;
      lock.unlock();
      handler();
      lock.lock();
    }
  }
  const auto [free_size, allocation] = *free_by_size_.lower_bound({size, nullptr});
  erase_free_range(allocation, free_size);
  if (free_size > size) insert_free_range(allocation + size, free_size - size);
  visit_pages(allocation, size, [this](uint8_t* page, size_t byte_count) {
    size_t& used_bytes = used_bytes_by_page_[page];
    if (used_bytes == 0) cached_pages_.erase(page);
    used_bytes += byte_count;
  });
  return allocation;
}

void BufferPool::release(uint8_t* allocation, size_t size) {
  const std::lock_guard lock(mutex_);
  visit_pages(allocation, size, [this](uint8_t* page, size_t byte_count) {
    size_t& used_bytes = used_bytes_by_page_[page];
    used_bytes -= byte_count;
    if (used_bytes == 0) cached_pages_.insert(page);
  });
  trim_cache();

  if (const auto next = free_by_address_.find(allocation + size); next != free_by_address_.end()) {
    size += next->second;
    erase_free_range(next->first, next->second);
  }
  if (const auto next = free_by_address_.lower_bound(allocation); next != free_by_address_.begin()) {
    if (const auto [previous, previous_size] = *std::prev(next); previous + previous_size == allocation) {
      erase_free_range(previous, previous_size);
      allocation = previous;
      size += previous_size;
    }
  }
  insert_free_range(allocation, size);
}

void BufferPool::reserve(size_t size) {
  const std::lock_guard lock(mutex_);
  for (const auto& [address, region_size] : regions_) size -= std::min(size, region_size);
  if (size > 0) add_region(size);
}

void BufferPool::adjust_cache_limit(int64_t byte_count) {
  const std::lock_guard lock(mutex_);
  max_cached_bytes_ += byte_count;
  trim_cache();
}

void BufferPool::trim_cache() {
  // Allocations start at the low end of a free range, so the highest page is the last to be needed again.
  while (cached_pages_.size() * kHugePageSize > max_cached_bytes_) {
    uint8_t* page = cached_pages_.extract(std::prev(cached_pages_.end())).value();
    madvise(page, kHugePageSize, MADV_DONTNEED);
    used_bytes_by_page_.erase(page);
  }
}

size_t BufferPool::get_cached_bytes() const {
  const std::lock_guard lock(mutex_);
  return cached_pages_.size() * kHugePageSize;
}

void BufferPool::add_region(size_t min_size) {
  const size_t size = std::max<size_t>(get_min_region_size(), align_up(min_size, kHugePageSize));
  void* mapping =
      mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  regions_.emplace_back(mapping, size + kHugePageSize);
  uint8_t* begin = static_cast<uint8_t*>(mapping) + (kHugePageSize - get_offset_in_page(mapping));
  // Huge pages make the kernel's copies and direct I/O cheaper. The first page stays small, because it is all that a
  // mostly idle process needs. A refusal costs only speed.
  madvise(begin + kHugePageSize, size - kHugePageSize, choose_huge_page_advice());
  insert_free_range(begin, size);
}

void BufferPool::insert_free_range(uint8_t* begin, size_t size) {
  free_by_address_.emplace(begin, size);
  free_by_size_.emplace(size, begin);
}

void BufferPool::erase_free_range(uint8_t* begin, size_t size) {
  free_by_address_.erase(begin);
  free_by_size_.erase({size, begin});
}

}  // namespace dcfs
