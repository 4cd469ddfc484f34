#include "common/buffer.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "common/allocation.h"
#include "common/buffer_pool.h"
#include "common/units.h"

namespace dcfs {
namespace {

constexpr size_t kMaxPooledBytes = 128 * kMiB;
constexpr size_t kZeroBufferSize = 4 * kMiB;
// Reuse and rounding would hide errors from AddressSanitizer.
constexpr bool kUsePool = !__has_feature(address_sanitizer);

// Never destroyed, because buffers may be released while the process exits.
BufferPool& get_pool() {
  static auto* const pool = new BufferPool(kMaxPooledBytes);
  return *pool;
}

struct AlignedDeleter {
  void operator()(uint8_t* data) const {
    // The allocator gets new pages at the same addresses. A page that is larger than a block may hold other buffers.
    if (!are_pages_reusable && getpagesize() == kBlockSize) madvise(data, size - size % kBlockSize, MADV_DONTNEED);
    if constexpr (kUsePool) {
      get_pool().release(data, size);
    } else {
      std::free(data);
    }
  }

  size_t size;
  bool are_pages_reusable = true;
};

std::shared_ptr<uint8_t> allocate_aligned(size_t size) {
  if constexpr (kUsePool) {
    size = align_up(size, kBlockSize);
    return {get_pool().allocate(size), AlignedDeleter{size}};
  }
  void* allocation = nullptr;
  DCFS_CHECK(posix_memalign(&allocation, kBlockSize, size) == 0);
  return {static_cast<uint8_t*>(allocation), AlignedDeleter{size}};
}

Buffer map_zero_buffer() {
  void* mapping = nullptr;
  DCFS_CHECK(retry_allocation([&] {
    mapping = mmap(nullptr, kZeroBufferSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return mapping != MAP_FAILED;
  }));
  // The pointer owns nothing, so slices need no reference count.
  return {std::shared_ptr<uint8_t>(std::shared_ptr<void>(), static_cast<uint8_t*>(mapping)), kZeroBufferSize};
}

}  // namespace

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  if (size >= kBlockSize) return {allocate_aligned(size), size};
  return {std::shared_ptr<uint8_t>(new uint8_t[size], std::default_delete<uint8_t[]>()), size};
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::copy_from(std::span<const uint8_t> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

Buffer Buffer::copy_from(std::string_view bytes) {
  return copy_from(std::span(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()));
}

void Buffer::prevent_page_reuse() const {
  auto* deleter = std::get_deleter<AlignedDeleter>(data_);
  if (deleter != nullptr) std::atomic_ref(deleter->are_pages_reusable).store(false);
}

void reserve_buffer_memory(size_t size) {
  if constexpr (kUsePool) get_pool().reserve(size);
}

std::shared_ptr<void> retain_buffer_memory(size_t size) {
  const auto byte_count = static_cast<int64_t>(size);
  get_pool().adjust_cache_limit(byte_count);
  return {&get_pool(), [byte_count](BufferPool* pool) { pool->adjust_cache_limit(-byte_count); }};
}

void populate_buffer_memory(size_t size) {
  if constexpr (!kUsePool) return;
  BufferChain buffers(size / kMiB);
  for (Buffer& buffer : buffers) {
    buffer = Buffer::allocate(kMiB);
    for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize) buffer.data()[offset] = 0;
  }
}

void protect_buffer_pool_from_fork() {
  const auto unlock = [] { get_pool().get_mutex().unlock(); };
  DCFS_CHECK(pthread_atfork([] { get_pool().get_mutex().lock(); }, unlock, unlock) == 0);
}

size_t get_total_size(const BufferChain& chain) {
  size_t size = 0;
  for (const Buffer& buffer : chain) size += buffer.size();
  return size;
}

BufferChain slice_chain(const BufferChain& chain, size_t offset, size_t length) {
  BufferChain result;
  for (const Buffer& buffer : chain) {
    if (length == 0) break;
    if (offset >= buffer.size()) {
      offset -= buffer.size();
      continue;
    }
    result.push_back(buffer.slice(offset, std::min(length, buffer.size() - offset)));
    length -= result.back().size();
    offset = 0;
  }
  DCFS_CHECK(length == 0);
  return result;
}

void copy_chain(const BufferChain& chain, std::span<uint8_t> destination) {
  for (const Buffer& buffer : chain) {
    DCFS_CHECK(buffer.size() <= destination.size());
    std::copy_n(buffer.data(), buffer.size(), destination.data());
    destination = destination.subspan(buffer.size());
  }
}

Buffer flatten_chain(const BufferChain& chain) {
  if (chain.size() == 1) return chain.front();
  Buffer buffer = Buffer::allocate(get_total_size(chain));
  copy_chain(chain, buffer.get_span());
  return buffer;
}

void append_zeros(BufferChain& chain, size_t length) {
  static const Buffer zeros = map_zero_buffer();
  while (length > 0) {
    chain.push_back(zeros.slice(0, std::min(length, zeros.size())));
    length -= chain.back().size();
  }
}

}  // namespace dcfs
