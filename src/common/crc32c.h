#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace dcfs {

// Returns the standard CRC32C of `bytes`. Passing the result for a prefix as `seed` continues that checksum.
uint32_t compute_crc32c(std::span<const uint8_t> bytes, uint32_t seed = 0);
inline uint32_t compute_crc32c(std::string_view bytes, uint32_t seed = 0) {
  return compute_crc32c(std::span(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()), seed);
}

}  // namespace dcfs
