#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/check.h"

namespace dcfs {

// A reference-counted view of a memory allocation. Copies and slices share the bytes and may be used on any thread.
// By convention only the allocator of a buffer writes to it, and only to bytes that it has not yet shared.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<uint8_t> data, size_t size) : data_(std::move(data)), size_(size) {}

  // The contents are unspecified. A buffer of kBlockSize bytes or more is aligned to kBlockSize.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(std::span<const uint8_t> bytes);
  static Buffer copy_from(std::string_view bytes);

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<uint8_t> get_span() const { return {data(), size_}; }
  std::string_view get_string_view() const { return {reinterpret_cast<const char*>(data()), size_}; }

  Buffer slice(size_t offset, size_t length) const {
    DCFS_CHECK(offset <= size_ && length <= size_ - offset);
    return {std::shared_ptr<uint8_t>(data_, data() + offset), length};
  }

  // Call it if the kernel may refer to the buffer's pages after its release. They are then never written again.
  void prevent_page_reuse() const;

 private:
  std::shared_ptr<uint8_t> data_;
  size_t size_ = 0;
};

// Makes fork() wait until no thread holds the allocator's lock, so that the child can allocate buffers. Call it once.
void protect_buffer_pool_from_fork();

// A byte sequence stored in several buffers.
using BufferChain = std::vector<Buffer>;

size_t get_total_size(const BufferChain& chain);
BufferChain slice_chain(const BufferChain& chain, size_t offset, size_t length);
// Copies the whole chain to the start of `destination`.
void copy_chain(const BufferChain& chain, std::span<uint8_t> destination);
// Returns the chain as one buffer. Copies unless it has exactly one element.
Buffer flatten_chain(const BufferChain& chain);
// Appends `length` zero bytes that share one read-only allocation.
void append_zeros(BufferChain& chain, size_t length);

}  // namespace dcfs
