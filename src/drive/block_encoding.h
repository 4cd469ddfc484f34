#pragma once

#include <bit>
#include <cstring>
#include <span>
#include <string_view>

#include "common/buffer.h"
#include "common/check.h"
#include "common/crc32c.h"

// Little-endian encoding of metadata blocks. Every such block starts with the CRC32C of its other bytes.
namespace dcfs::drive {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kBlockChecksumSize = 4;

class ByteWriter {
 public:
  explicit ByteWriter(std::span<uint8_t> destination) : remaining_(destination) {}

  void write_integer(uint64_t value, size_t size) { write_bytes({reinterpret_cast<const char*>(&value), size}); }
  void write_bytes(std::string_view bytes) {
    DCFS_CHECK(bytes.size() <= remaining_.size());
    bytes.copy(reinterpret_cast<char*>(remaining_.data()), bytes.size());
    remaining_ = remaining_.subspan(bytes.size());
  }
  size_t get_remaining_size() const { return remaining_.size(); }

 private:
  std::span<uint8_t> remaining_;
};

// A read beyond the end returns 0 or no bytes, and sets has_overrun().
class ByteReader {
 public:
  explicit ByteReader(std::span<const uint8_t> source) : remaining_(source) {}

  uint64_t read_integer(size_t size) {
    uint64_t value = 0;
    const std::string_view bytes = read_bytes(size);
    if (!has_overrun_) std::memcpy(&value, bytes.data(), size);
    return value;
  }
  std::string_view read_bytes(size_t size) {
    has_overrun_ = has_overrun_ || size > remaining_.size();
    if (has_overrun_) return {};
    const std::string_view bytes(reinterpret_cast<const char*>(remaining_.data()), size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }
  size_t get_remaining_size() const { return remaining_.size(); }
  bool has_overrun() const { return has_overrun_; }

 private:
  std::span<const uint8_t> remaining_;
  bool has_overrun_ = false;
};

inline bool is_zero(const Buffer& buffer) {
  return buffer.get_string_view().find_first_not_of('\0') == std::string::npos;
}

// Returns the checksum that it stored.
inline uint32_t store_block_checksum(std::span<uint8_t> block) {
  const uint32_t checksum = compute_crc32c(block.subspan(kBlockChecksumSize));
  ByteWriter(block).write_integer(checksum, kBlockChecksumSize);
  return checksum;
}

inline bool has_valid_block_checksum(std::span<const uint8_t> block) {
  return ByteReader(block).read_integer(kBlockChecksumSize) == compute_crc32c(block.subspan(kBlockChecksumSize));
}

}  // namespace dcfs::drive
