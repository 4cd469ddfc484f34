#include "common/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <ctime>

#include "common/check.h"

namespace dcfs {
namespace {

// Only address space: a page becomes resident when it is first written.
constexpr size_t kMinRegionSize = kGiB;
// Huge pages make the kernel's copies cheaper (journal/throughput.md). Clearing one takes about 0.15 ms. Much longer
// means that a hypervisor had to provide the memory, while small pages come from what other processes have just freed.
constexpr Duration kMaxHugePageFaultTime = 600us;
constexpr int64_t kSmallPageCountAfterSlowFault = 16;
// Memory that has been reused this often is likely to repay even a slow fault.
constexpr uint64_t kUseCountBeforeCollapse = 32;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks.

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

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
  if (free_by_size_.empty() || free_by_size_.rbegin()->first < size) add_region(size);
  const auto [free_size, allocation] = *free_by_size_.lower_bound({size, nullptr});
  erase_free_range(allocation, free_size);
  if (free_size > size) insert_free_range(allocation + size, free_size - size);
  std::vector<uint8_t*> new_pages;
  std::vector<uint8_t*> busy_pages;
  visit_pages(allocation, size, [&](uint8_t* address, size_t byte_count) {
    const auto [position, is_new] = pages_.try_emplace(address);
    if (is_new) new_pages.push_back(address);
    Page& page = position->second;
    if (page.used_bytes == 0) cached_pages_.erase(address);
    page.used_bytes += byte_count;
    page.served_bytes += byte_count;
    if (page.served_bytes < kUseCountBeforeCollapse * kHugePageSize) return;
    page.served_bytes = 0;
    busy_pages.push_back(address);
  });
  lock.unlock();
  for (uint8_t* page : new_pages) prepare_page(page);
  // It returns at once for a page that is huge already. A refusal costs only speed.
  for (uint8_t* page : busy_pages) madvise(page, kHugePageSize, kCollapseAdvice);
  return allocation;
}

void BufferPool::prepare_page(uint8_t* page) {
  if (small_page_count_-- > 0) return;
  const Duration start_time = get_thread_cpu_time();
  madvise(page, kHugePageSize, MADV_HUGEPAGE);
  madvise(page, kBlockSize, MADV_POPULATE_WRITE);
  if (get_thread_cpu_time() - start_time > kMaxHugePageFaultTime) small_page_count_ = kSmallPageCountAfterSlowFault;
}

void BufferPool::release(uint8_t* allocation, size_t size) {
  const std::lock_guard lock(mutex_);
  visit_pages(allocation, size, [this](uint8_t* page, size_t byte_count) {
    size_t& used_bytes = pages_[page].used_bytes;
    used_bytes -= byte_count;
    if (used_bytes == 0) cached_pages_.insert(page);
  });
  // Allocations start at the low end of a free range, so the highest page is the last to be needed again.
  while (cached_pages_.size() * kHugePageSize > max_cached_bytes_) {
    uint8_t* page = cached_pages_.extract(std::prev(cached_pages_.end())).value();
    madvise(page, kHugePageSize, MADV_DONTNEED);
    pages_.erase(page);
  }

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

size_t BufferPool::get_cached_bytes() const {
  const std::lock_guard lock(mutex_);
  return cached_pages_.size() * kHugePageSize;
}

void BufferPool::add_region(size_t min_size) {
  const size_t size = std::max<size_t>(kMinRegionSize, align_up(min_size, kHugePageSize));
  void* mapping =
      mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  DCFS_CHECK(mapping != MAP_FAILED);
  regions_.emplace_back(mapping, size + kHugePageSize);
  uint8_t* begin = static_cast<uint8_t*>(mapping) + (kHugePageSize - get_offset_in_page(mapping));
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
