#pragma once

#include <cstdint>
#include <span>

namespace dcfs {

// Returns the standard CRC32C of `bytes`. Passing the result for a prefix as `seed` continues that checksum.
uint32_t compute_crc32c(std::span<const uint8_t> bytes, uint32_t seed = 0);

}  // namespace dcfs
